# `until` let a schedule compute on, and called the run finished

Found by an outside check of this round's fixes to the packet engine.

## How it showed

Under `receiver_learns = "at-ack"`, a GOAL rank received a message and then computed for 50 ms. With `--until 50us` the run was `finished` at 50,200 µs. The fluid engine called it finished at the limit, without the computation.

## Cause

Our fix for runs whose hosts only await news looked for unfinished work among the last records. A step of a flow file has no record.

## Fix

Both engines also ask each host whether a step that takes time has yet to end. A step that takes none, such as a last `recv`, is only news. We did not add a progress counter for this, because every barrier would have paid for it.

## Test

The command's `a_schedule_that_has_yet_to_compute_is_stopped_although_its_hosts_only_await_news`, in both engines, with and without the computation.

## Cost

One pass over each host's steps, at the stop time.
