# Estimates delivered small reads faster than the link

## How it showed

An outside trial of the estimates found it. Thirty-one answers of 256 bytes took 81 ns, where packets take 892 ns.

## Cause

Bytes that fit into one step of a link had no wait, although they arrived in a fraction of the step.

## Fix

Messages that are sent whole in a step cross their last link one after another. Every interval of a time also has one step each way.

## Test

`queues::short_answers_that_meet_within_a_step_cross_the_last_link_one_after_another` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
