# Estimates gave sure and wrong marks with slow receivers

## How it showed

Two scenarios of the estimates' campaign had it. Under RCCC, an iteration's p99 was 56% too long. Under Swift, a job's median slowdown was 4.0, and 13.3 with packets.

## Causes

1. An RCCC sender was given all its speculative credit if nobody else asked its receiver, and a step's worth at line rate in any case. A slow receiver grants only at its own rate. Grants then only replace what leaves, so the excess stayed queued: 1.3 MB in place of 0.78 MB.
2. Half of the job's slices went to slow receivers, so the median lay between two populations, and the slowest slices of the fast half decided it. The fluid model recorded one mean for all the slices of a connection, which hid those.

## Fix

The step and the unasked rest count at the receiver's rate, if that is the lower one. This covers a receiver with a slower link too. The p99 is now 9% too long.

Slices whose times differ share no record.

## Test

`a_slow_receiver_grants_no_more_unasked_than_it_takes_in` and `the_median_slowdown_of_a_job_may_lie_between_its_slow_receivers_and_the_others`, both in `contradictions.rs` of `fabric-sampled`.

## Cost

Digests of fluid and sampled runs change, and congested jobs have more rows in `transfers`.
