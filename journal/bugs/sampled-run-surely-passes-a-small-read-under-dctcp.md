# A sampled run surely passed a small read beside background traffic under DCTCP

## Symptom

One read of 4 kB from each of twelve servers took 27 µs with packets. The sampled engine gave 6 to 18 µs, and surely passed a limit of 21 µs.
In a second case, under HPCC-PINT, such a read took 75 to 82 µs and the estimate was 48 µs ([journal 993](../993-reads-behind-long-messages.md)).

## Cause

Eleven slices took 11 µs. The twelfth crossed an uplink whose queue held 258 kB of background traffic, which takes 21 µs to drain. The fluid model had no queue there at that moment.
Its background messages end up to 120 µs earlier or later than with packets, so other messages share each uplink. A window held the whole read, but began 200 µs before it, in the fluid model's state, and had no queue there either.

The code took a read that a window had held to be *tested*, and dropped the fluid model's interval for it. But a window is only one draw of the other loads' timing, and a packet run is another.
That matters whenever a figure rests on a few operations beside another load. The second case is of the same kind, with a wait on the QP in place of a queue.
An earlier rule had allowed for it only beside a job, only by the worst slowdown, and only until a window had held the read.

## Fix

- Beside any other load, the interval of under 100 reads or writes reaches each way by the deepest queue of the run, and up to its worst slowdown. No window narrows that.
- If a limit lies in that interval, a window runs from the start of the run until those operations have ended, provided that the default budget pays for it. It inherits nothing, so their figures are exact.

Both cases now get the figure and the mark of packets: 26.6 µs and 75.2 µs. They are so short that this window holds all their traffic. In a run that is too large for it, the mark stays unsure.

## Tests

`a_few_reads_can_meet_the_deepest_queue_of_another_load` tries ten seeds under three schemes, and `an_unsure_limit_on_a_few_reads_is_decided_by_packets_from_the_start` has both cases.
