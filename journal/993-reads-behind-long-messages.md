# Reads behind long messages

## The problem

A read of 4 kB from each of twelve servers ran beside background traffic under HPCC-PINT. It took 75 to 82 µs with packets. The sampled engine gave 13 to 40 µs, and surely passed a limit of 49 µs. The fluid interval ended at 57 µs.

We guessed that PINT's telemetry was the cause. It was not. Eleven slices arrived within 11 µs. The twelfth was posted on a QP that was still sending a background message of 2 MB, and a QP sends in order.
That message took 509 µs with packets and 462 µs in the fluid model. So an error of 9% in the message became a factor of 2.7 in the read. The window began halfway through the message, and inherited the bytes that were left.

## A window that looks further back lost

We began the window before the message ahead, paid for that from the default budget, and took the part that it held to be as certain as a packet run.
The interval was then 1 to 58 µs, which still misses. The earlier start presumably inherits other errors, since two more messages to that receiver were under way and ended 18 and 34 µs early in the fluid model.
[The patch](patches/993-windows-that-look-back.patch) has that code.

A window from the start of the run would be exact. We did not build that, since a run that can afford it is nearly small enough to be exact by default.

## What was chosen

The fluid pass notes each read or write that is posted on a QP while another load's traffic is there, or so soon afterwards that it may still be there with packets. That traffic can end 35% of its time earlier or later,
which is the fluid model's error for any large transfer. The operation's time moves with it, and the interval of a percentile reaches as far as such operations can take it. So one such read among many widens the maximum, and not the median.
Both engines do this, windows do not narrow it, and no figure or digest changes. The messages of jobs are left out, because they are cut into short slices.

The case now has the intervals 9 to 203 µs and 17 to 222 µs. They are right, but the mark is unsure and [the figure is still far off](bugs/sampled-run-surely-passes-a-small-read-under-dctcp.md).

We then tried seeds 1 to 60 of nearly the same scenario, under `hpcc-pint`, `hpcc`, `swift` and `dctcp` in turn. The rule applied to 14. The earlier build also lacked journals 966 and 975 to 978.

| Intervals that miss the packets' figure | Before | After |
|---|--:|--:|
| Fluid | 1 | 0 |
| Sampled | 2 | 1 |

The one that is gone is a read of 97 µs that the fluid model gives 11 µs, because the message ahead has just ended there. [The other](bugs/sampled-run-surely-passes-a-small-read-under-dctcp.md) has not been traced.
