# A bound for timeouts in queues

## The problem

A packet that only waits causes no timeout in the fluid model. So a load whose round trip reached half of its QP's timeout had no bound on its times.
`hall-16k` has a timeout of 4 ms. Under DCQCN, its checkpoint met that rule on all three seeds, the dense job's rings on two, and the experts' rings on one. That is why the dense job's interval was 0 to infinity.

## Options

| Option | Why, or why not |
|---|---|
| A window at the longest wait | It must last over two timeouts to see one. At 64 million transmissions a millisecond, that is about half of the run's budget for each load, and it would still leave a bound to be found if packets did time out. It was not built |
| Let a checkpoint that does not block leave its job alone | Done, but that helps on only one seed of three |
| **Bound the cost by how long round trips were late** | Chosen. A QP that times out resends what it has under way, so the cost lasts only as long as the queues do |

## What the timeouts cost

We drew 129 scenarios of 32 hosts, with incasts, writes, all-to-alls, rings and gathers under five schemes. Each got a timeout that made its longest round trip in the fluid model last 0.55 to 3 timeouts.
The cost is the packets' last delivery, less that with a timeout of 500 ms. It is given as a share of the time for which the fluid model had round trips of over half a timeout.

| Longest round trip, in timeouts | Worst cost | The bound at the start of that range |
|---|--:|--:|
| 0.55 to 1 | 1% | 10% |
| 1 to 1.5 | 29% | 100% |
| 1.5 to 2 | 22% | 200% |
| 2 to 3 | 78% | 300% |

Most costs were under 3%, and the timeouts gained at most 10%. The bound takes the round trip to be twice the fluid model's, and charges one copy for each timeout beyond the first.

We had expected a collapse as soon as round trips exceeded the timeout. Probably there was none because each ACK restarts the timer, so a QP whose ACKs keep coming does not time out, however long its round trip is.
Nothing was measured beyond three timeouts, so the gap has no bound there. Only the last delivery was compared.
