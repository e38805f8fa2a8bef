# The early cut for a percentile came at the end of the run

## How it showed

An outside check of the searches found it. A p99 of 8 µs was confirmed for 1,000 small reads, and nearly any cut made it 0.8 to 1.0 ms.

## Cause

The time of a cut was the end of the QP's row in `paths`. A row covers a millisecond, and the same QP serves later reads.

## Fix

An early cut takes its time from the start of the part's first message. A cut at a last packet uses the row's time only if the message had not been delivered by then, and otherwise counts back from the delivery. See [the new method](../1850-surviving-any-cut.md).

## Test

`a_percentile_of_many_messages_or_reads_is_judged_by_cuts_that_delay_many`.

## Cost

That of [the new method](../1850-surviving-any-cut.md).
