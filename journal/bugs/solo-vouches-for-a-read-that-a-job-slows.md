# A solo vouched for a read that a job slows

## How it showed

An outside trial of the estimates found it. The interval was 245 to 286 µs, and packets take 525 µs.

## Cause

With rounds, the fluid model missed the job's harm to the read. The solo then got the whole weight, although it has no other load.

## Fix

A run this small has [no rounds](../601-shortcuts-only-in-large-runs.md), and the figure is 510 µs. Beside other loads, a solo narrows an interval only if a window has held a whole operation.

## Test

`intervals::a_solo_does_not_vouch_for_what_a_job_does_to_its_reads` in the tests of `fabric-sampled`.
