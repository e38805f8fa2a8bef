# 1791: The copies that test a cycle are built from the faults so far

## The problem

A copy must not have later faults. We took a snapshot of the whole run and replaced each node's queue of fault events. But a host's downtime, its rates, a port's rates, bit errors and scale-up outages are also worked out when a node is built. Two of those crashed the copy, and a third hid a deadlock.

## The options

| Option | Outcome |
|---|---|
| Replace each of those parts too | The next kind of fault would bring the bug back. Not built |
| Simulate again with later faults removed | Not the same run. A node has a receive buffer, a throttle or a random stream for errors only if it is to have such a fault, and those change ties and draws from the start. Not built |
| Simulate again with later faults put off for ever | Chosen. Every node has the same parts, and no fault strikes |
| The same, but keep the old way for faults that are only events | It would save the repeats for a flapping link, at the price of two mechanisms. Not built |

One difference remains. A computation that would reach into a crash from which its host never returns fails at its nominal end. If an earlier outage had stretched it, that can be before the copy's start.

## The cost

The second simulation begins afresh for each cycle that follows another fault. Those repeats have a limit of their own, which is the copies': four times the run and 100 million transmissions. A large run with harmless cycles after more than about eight different faults can therefore end with an `untested_cycle`.

That proved too costly for small runs too. [1793](1793-one-repeat-for-many-faults.md) keeps the new start for only a few kinds of fault.

## Deadlocks that the watchdog makes

The lossless watchdog's releases let more packets in, and can close a cycle. A scheme should not fail for a watchdog that no switch has. So if a release came before the first deadlock, one more copy runs from the start with the faults so far and a watchdog that only probes. The deadlock stands if that locks too.

We did not use the run without any watchdog for this. Probes take time on links, so that run can part from the real one for no reason of substance. It is still made afterwards, and can still add a deadlock.
Under `drop` and `forward` nothing is cleared, because what a real watchdog causes is real.
