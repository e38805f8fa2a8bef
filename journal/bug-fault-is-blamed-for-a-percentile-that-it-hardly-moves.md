# Open: a short fault is blamed for a percentile that it hardly moves

## How it showed

A reviewer drew 518 cases of background traffic whose limit on a percentile of slowdowns is missed without a fault, and added a frozen switch that raised the figure by less than 20%. In 26 of them the cause is given as `fault`.

## Cause

The fault did hold up messages near that percentile. Other messages would have taken their place without it, which the records of one run show only in part.

## Fix

[Estimating the percentile without the faults](bug-line-rate-is-blamed-for-the-backlog-of-a-fault.md#review) was the attempt. It took these cases from 58 to 26, and two stricter rules did no better: one lost 18 right answers to mend 6, and the other mended fewer.

Ten of the 26 were right before the fix for a fault's backlog. That fix is kept, because the old bug was worse: it mended 15 other such cases, and the fault is now named in 456 of the 566 cases that it caused, where it had been named in 300.

## Test

`known-issues/verdict/fault-is-blamed-for-a-percentile-that-it-hardly-moves/repro` is expected to fail.

## Cost

The figures, and whether a scheme passes, are not affected. A wrong cause can send a reader to the wrong cure first.
