# A gate on a resumed folder reported a failure for missing runs

## How it showed

An outside trial of verdicts and advice found it. `run DIR --resume --require` said that the scheme met the requirement, and exited with 1 although no run had
failed. The suggested command had lost `--require`.

## Cause

The missing runs were added to a verdict after its grades and words were made, and the exit code counted only runs that had a folder.

## Fix

The plan is an input of the verdict, and a scheme that lacks a planned run is `unconfirmed`. The command exits with 3, and suggests one that does the missing
seeds and keeps `--require`.

## Test

`runs_that_never_began_keep_a_folder_and_its_copy_from_passing`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

None.
