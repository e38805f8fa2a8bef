# A job's limit excused writes with its checkpoints' tag

## How it showed

An outside trial of the fixes found it. It came with one of them, and was never released. 

## Cause

The job was given all losses under that tag.

## Fix

It is given only its own checkpoints.

## Test

`iterations::a_limit_on_a_jobs_losses_covers_its_checkpoints`.
