# Estimates gave NCCL a ninth try

## How it showed

An outside trial of the estimates found it. A job survived a crash of 32 s, which ends it with packets.

## Cause

A QP looked for a route before it looked whether its time was up.

## Fix

A QP that counts its tries has no last try.

## Test

`recovery::a_qp_of_nccl_has_no_more_tries_than_it_counts` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
