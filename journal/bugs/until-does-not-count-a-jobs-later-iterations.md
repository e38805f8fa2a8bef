# `--until` did not count a job's later iterations

## How it showed

An outside trial of the packet engine found it. A job of 2,240 messages that was stopped after one iteration of ten had "0 of 224" undelivered.

## Cause

Only the operations under way were counted.

## Fix

Every run that ends early counts the messages of each operation that has not begun, in this iteration and in all later ones, with their relays' legs and with checkpoints.

## Test

`stopped_runs::a_jobs_later_operations_iterations_and_checkpoints_are_counted` in the command's tests.
