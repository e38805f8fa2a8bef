# `--survive link` added NCCL's timeout where a checkpoint waits for the NIC's

## How it showed

An outside check of the searches found it. A sprayed job was confirmed at 1.04 ms, and a cut during its blocking checkpoint gave 34 ms.

## Cause

The timeout was chosen by the metric, and an iteration's was always NCCL's.

## Fix

The timeout belongs to the part whose packet is lost, and is added to every job that waits for that part. See [the new method](../1850-surviving-any-cut.md).

## Test

`an_iteration_must_outlast_the_timeout_of_each_qp_that_it_waits_for`, which has each timeout long in turn, with ECMP and with spraying, and a checkpoint that does not block.

## Cost

That of [the new method](../1850-surviving-any-cut.md).
