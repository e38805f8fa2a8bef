# A collective's slowdown got no early cut

## How it showed

An outside check of the searches found it. A `slowdown_p99` of 1.7 was confirmed, and 7 of 8 cuts gave up to 44.7.

## Cause

An early cut was made only for a percentile of 100 or more operations. One iteration is one operation, but slowdowns are taken over its hundreds of messages.

## Fix

Every part gets early cuts and cuts during its messages, whatever the metric. See [the new method](../1850-surviving-any-cut.md).

## Test

`a_percentile_of_many_messages_or_reads_is_judged_by_cuts_that_delay_many`.

## Cost

That of [the new method](../1850-surviving-any-cut.md).
