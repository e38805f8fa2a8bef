# A run that ended locked had no deadlock, if its senders gave up first

Found by an outside trial of [the copy of the whole run](../560-a-copy-of-the-whole-run.md).

## How it showed

A ring locked within 4 ms. With a detection time of 200 ms and senders that give up after 50 ms, 148 messages failed, and the run finished with 0 deadlocks.

## Cause

A run ends when no host is busy. The watchdog had not yet probed by then, so no copy was made.

## Fix

A run that ends with a cycle in its wait-for graph is also repeated without its watchdog.

## Test

The engine's `a_deadlock_counts_although_its_senders_give_up_before_the_first_probe`.

## Cost

Such a run takes about twice as long.
