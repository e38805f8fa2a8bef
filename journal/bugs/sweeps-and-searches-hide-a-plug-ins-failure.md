# Sweeps and searches hid a plug-in's failure

## How it showed

An outside trial of the clients found it. A law failed in every run. `sweep` said "2 of 2 runs done" and exited with 0, `advise` and `buffer` blamed the model, and `tune` blamed the scenario.

## Cause

Only `run` with one design read the diagnosis. The other commands took such a run for one with a result.

## Fix

`Outcome::failure` counts a run that its plug-in or a broken invariant ended as failed, and `failed_schemes` gives the diagnosis once for each scheme. A sweep prints it below its table and exits with 3. A search warns of it, or fails with it if no run has figures. A search that has other runs to answer from still exits with 0, since a law may fail at only some of the values that are tried.

## Test

`every_command_says_how_a_law_failed` in `crates/cli/tests/cli/plugins.rs`.
