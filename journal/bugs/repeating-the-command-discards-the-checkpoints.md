# Repeating the command discarded the checkpoints

## How it showed

An outside trial of the queue found it. After a loss of power, the command was repeated before a worker had started. The run began from nothing.

## Cause

An attempt looked for no checkpoint if the latest submission was newer than the ledger.

## Fix

It looks unless every submission of the run is known to be newer.

## Test

`asking_for_a_run_again_does_not_make_it_look_new`.

## Cost

The runs of a repeated sweep each ask the servers for checkpoints, and a split one waits 5 s for its workers in place of 30 s.
