# A limit on a job's losses did not excuse its checkpoint

## How it showed

An outside trial of the verdicts found it. The limit counted four lost messages of a checkpoint and was kept, but the scheme failed for them. It came with an earlier fix, and was never released.

## Cause

A lost checkpoint counts under its own tag, and nothing tied that to the job's.

## Fix

The job's figure names its lost checkpoints. A tag's losses are excused once, if every limit that covers it is kept.

## Test

`iterations::a_limit_on_a_jobs_losses_covers_its_checkpoints`.
