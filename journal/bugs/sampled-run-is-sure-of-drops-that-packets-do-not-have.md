# A sampled run was sure of drops that packets do not have

## How it showed

An outside trial of the gaps found it. A window lost one packet to a crash, and packets lose none. `validate fluid` had such a case too.

## Cause

Every window's count was trusted to a factor of 1.5, although a window inherits what is in flight.

A window also went on after a packet run would have ended. The crash came then, and took one of the grants that RCCC sends unasked. Windows likewise ran past `until`.

## Fix

Only a window that begins with the run sets the lower end of a count. An overflow in any window still makes it at least 1.

A window ends where a run does: at `until`, or with the epoch in which the load is done.

## Test

`figures::a_window_counts_nothing_that_happens_after_a_packet_run_has_ended` and `gaps::nothing_that_a_window_inherits_at_a_fault_is_a_lower_bound` in the tests of `fabric-sampled`.

## Cost

None.
