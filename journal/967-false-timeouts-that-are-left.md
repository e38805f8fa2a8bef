# False timeouts that are left

A search for tests of [the rule on prompted QPs](bugs/sampled-credit-waits-for-a-timeout-after-a-short-isolation.md) ran 124 isolations of one host of a small job under `credit`.
In 15, the sampled figure had a timeout of 4.3 s, and one packet run had none. This one ends after 6.5 ms with packets. Its mark is unsure, with an interval that has no end, and it is the expected failure `isolation_under_credit`.

```toml
schemes=['credit']
topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 4, spines = 1, rate = '100Gbps' }
jobs = [{ ranks = '0,4,1,5,2,6,3,7', model = { parameters = 2e6, layers = 4, hidden = 512, sequence = 256 }, parallelism = { sharding = 'full' }, compute = { forward = '200us' }, iterations = 1 }]
faults = [{ kind = 'isolate', a = 0, at = '438us', for = '1700us' }]
```

At the window's end, a QP has lost a slice, and its peer has nothing to send. We suspect that the sender's next slice only waits for the rank before it in the ring, and then reveals the loss. That was not confirmed.

None of about 1,700 drawn faults left a lost slice that its peer would reveal, so that test builds its state by hand.
