# Repeated stalls of etcd kept a run from ever ending

## How it showed

A review suspected it ([journal 170](../170-reviewing-one-truth.md)). A trial stopped every etcd member for 14 s after each 30 s of work. The run began from nothing five times, and never stored a checkpoint.

## Cause

Workers drop their attempts when the ledger is replaced, and every attempt took its first checkpoint after 2 minutes.

## Fix

An attempt that is not the run's first takes a checkpoint after 10 s, and doubles the interval up to 2 minutes. In the same trial every attempt but the first stored checkpoints.

## Test

`a_successor_takes_its_first_checkpoints_sooner`.

## Cost

Such an attempt takes up to three more checkpoints. So does the first attempt at a run that was asked for again, or was queued before its server began to follow the ledger. Stalls that leave less than 10 s of work between them still allow no progress.
