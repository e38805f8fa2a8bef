# A sampled run was sure of drops that packets do not have

## How it showed

An outside trial of the gaps found it. A window lost one packet to a crash, and packets lose none. `validate fluid` had such a case too.

## Cause

Every window's count was trusted to a factor of 1.5, although a window inherits what is in flight.

## Fix

Only a window that begins with the run sets the lower end of a count. An overflow in any window still makes it at least 1.

That is only a part of the fix, and the case with the crash still shows. Its window begins with the run, but goes on after a packet run has ended. The drop probably falls in that extra time.

## Test

`gaps::nothing_that_a_window_inherits_at_a_fault_is_a_lower_bound` in the tests of `fabric-sampled`.

## Cost

None.
