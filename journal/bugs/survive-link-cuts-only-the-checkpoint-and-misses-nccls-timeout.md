# `--survive link` cut only a job's checkpoint

## How it showed

An outside check of the searches found it. With all defaults an iteration of 34 ms was confirmed, and a cut at the end of the all-reduce gave 2.15 s.

## Cause

A job had one target, the last message of its longest iteration. That was the checkpoint's, whose timeout is the shorter. No timeout was added, since the cuts counted as aimed.

## Fix

Each kind of a job's traffic is a part with cuts of its own, and its timeout is added whether or not a cut can be aimed. See [the new method](../1850-surviving-any-cut.md).

## Test

`an_iteration_must_outlast_the_timeout_of_each_qp_that_it_waits_for`, which has each timeout long in turn, with ECMP and with spraying, and a checkpoint that does not block.

## Cost

That of [the new method](../1850-surviving-any-cut.md).
