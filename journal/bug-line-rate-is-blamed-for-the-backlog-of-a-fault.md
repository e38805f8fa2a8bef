# Line rate was blamed for the backlog that a fault had left

## How it showed

Messages used 82% of a link, and a switch was frozen for 1 ms. The median slowdown missed its limit, and the evidence said that sending at line rate accounts for 100% of the 555 µs that such a message takes,
although it is sent in 82 µs. Seed 71567 of the campaign showed it first.

## Cause

A message's critical path was followed back only to its own start. If the fault had ended by then, all that it met were earlier messages of its QP, which were being sent at line rate.

## Fix

If line rate exceeds what the messages themselves need, their paths are followed on until the QP was idle (`attribution/backlog.rs`). The surplus goes to the pauses, faults and other hold-ups that are found there, up to as much as those cost.
Only messages whose start the scenario fixes are treated so, because one that starts when another ends inherits no backlog.

We drew 161 cases of background traffic with a fault and a limit on `slowdown_p50` or `slowdown_p99`, and ran each with and without its fault.

| The fault | Cases | `fault` before | `fault` after |
|---|---|---|---|
| more than doubled the figure | 132 | 69 | 125 |
| added less than 20%, and the limit is missed without it | 29 | 1 | 4 |

In the three that became wrong, the limit is on `slowdown_p99`. The fault did hold up messages near that percentile, but others are about as slow without it. On seeds 70,000 to 72,700 and 130,000 to 133,600 of the campaign,
73 answers about a slowdown have such a surplus, and only that of seed 71567 changes.

## Test

`a_backlog_is_put_down_to_the_fault_that_left_it_and_not_to_one_that_left_none`, in the tests of the command line, failed without the fix.

## Cost

Such a diagnosis can take one more pass over the messages, which was not timed. Causes of slowdowns and their shares change, and so can the order in which `advise` tries changes for them. Digests do not.
