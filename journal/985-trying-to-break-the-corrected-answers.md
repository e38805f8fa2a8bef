# Trying to break the corrected answers

The fixes of journals 910 to 981 were tried with other inputs than their bugs' own, and against the program of 8e71031c.

## Two tests had lost their fault

`gaps::a_flap_can_cost_a_timeout_and_no_more_than_one_for_each_change` and `far_off::flap_under_a_ring` cut a link under an all-reduce of 1 MiB on 16 hosts. [The corrected tuner](920-the-tuner-and-a-latency-for-each-protocol.md)
gives that job a ring, where it had a tree. Five of nine flaps cost the tree a timeout, and none costs the ring one, so both tests went on passing without their case.
They now ask for the tree, which gives the digest that `nccl.tuner_rules = "simplified"` does, and the first asserts the timeout. The ring is also slower: the job takes 13.2 ms in place of 7.6.

## Other changed tests

- The renewed digests differ only because of the pinned scenario's link failure. Without it, both programs give the same digests under the twelve schemes, `hpcc-ns3` and the three presets.
  With it, every digest that changed has fewer NAKs, and the two that did not have as many as before.
- `an_incast_is_not_cleared_of_a_pause_by_qps_that_may_have_been_idle` had [moved from seed 50 to 78](981-recording-what-set-a-pause-off.md). It now has both. On 22 new seeds under three schemes, 4 of 440 answers
  became `unknown` when condensed, and none became wrong.

## NSCC's shares

Journal 910 found a phase effect of up to a third with trimming. It is larger on a lossless priority. The table has the finishing times of four senders at 100 Gb/s on cables of 3 m, over those of four others.

| The others' cables | 20 ns | 41 ns | 62 ns | 83 ns | 104 ns | 125 ns | 146 ns | 167 ns |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 100 Gb/s, with both programs | 0.88 | 0.95 | 1.46 | 1.46 | 1.83 | 1.83 | 1.75 | 1.74 |
| 400 Gb/s, 8e71031c | 1.27 | 1.30 | 1.46 | 1.59 | 1.53 | 1.60 | 1.72 | 1.80 |
| 400 Gb/s, now | 0.58 | 0.58 | 0.58 | 0.58 | 0.61 | 0.63 | 0.89 | 0.93 |

So with short cables the slow senders now win by about as much as the fast ones did. These cables span half of a packet's time, so they do not show whether a bias by rate remains beside the phase.
