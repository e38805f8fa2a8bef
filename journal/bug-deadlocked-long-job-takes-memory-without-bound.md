# A long job that ended early took memory without bound

## How it showed

A job of 32 million messages ended in a deadlock, or in a refusal of its pause bound. The process passed 2 GB within seconds, and with a longer job it
aborted without giving the reason.

## Cause

When a run ends, every host makes a record of each message that it has not sent, all at once. Only a run that was cancelled had a guard against that.

## Fix

If a run's generated loads have more than 2²² messages, each host lists only the first of those that it has not sent for each load, about 2¹⁸ in all.
Every load and every operation under way still has unfinished messages, so none passes for complete. The limit depends only on the scenario, so every
placement gives the same rows. A deadlock's diagnosis says that the list is cut. The bug's deadlock now peaks at 294 MB and ends in 1.2 s, with its
report.

## Test

`deadlock::a_long_job_that_is_caught_in_it_lists_only_the_first_of_its_unsent_messages`, in the engine. Without the fix the run listed 4,400,008
messages.

## Cost

Such a run's digest changes, and its counts and percentiles leave out the messages that are not listed. The verdict rejects it for its deadlock or its
refusal in any case. Runs that finish are not affected. One rank's messages of one collective are still made at once.
