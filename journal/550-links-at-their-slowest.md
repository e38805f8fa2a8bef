# Deadlines go by a link at its slowest

## The problem

Five bugs in the packet engine and one in the live fabric had one cause. Each rule that waits for a frame took the frame's time from the cable, but `slow_link` makes it up to 16 times as long, and `nic.efficiency` up to four times.

## Options

| Option | Outcome |
|---|---|
| Refuse `pfc.quanta` and `watchdog.bound` if they are too short for the slowed link | Not built. It refuses scenarios that run correctly today, such as a test with a bound of 100 µs and a link at 6.25 Gb/s, and a drawn failure would refuse some seeds only |
| Lengthen the watchdog's bound for the whole fabric | Not built. One slow link would delay every other port's timers, so a run and its control without the failure would differ everywhere |
| Refresh an XOFF sooner | It cannot work. One slow frame can last longer than the whole pause |
| Each port fixes its deadlines once, from its link at its slowest in the whole run | Built first. A trial showed that a slow microsecond at 10 s lengthened a pause at 100 µs from 55.5 to 175 µs |
| **Each wait goes by its link at its slowest during that wait** | Chosen. `SlowestLink` gives the times. Rules for the whole run, such as the safe bound, take the slowest of the whole run |

It decides how long an XOFF holds, when a link is quiet after an XOFF, how long a peer has to answer a probe, the safe bound, the time to settle, and the time that buffers take to drain. A link that nothing slows has the same times as before, so no pinned digest changed.

Sizes of buffers still go by the full rate. A slow link is slow in both directions, so fewer bytes arrive after an XOFF.
