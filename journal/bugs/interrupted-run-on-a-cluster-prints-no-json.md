# `run --cluster --json` printed nothing after Ctrl-C

## How it showed

An outside trial left it as a lead. A local run prints its object after Ctrl-C, but one on a cluster left standard output empty.

## Cause

The cancellation was an error, which ended the command before it printed.

## Fix

The command prints the rounds that it has, with the others' runs as `missing`, and then gives the same error.

## Test

`an_interrupted_run_prints_its_json_and_leaves_the_runs_to_the_cluster`.

## Cost

None.
