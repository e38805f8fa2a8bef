# Requirements that could not be read counted as none

## How it showed

An outside trial of verdicts saw it (K30). A run of 95afe40e whose `scenario.toml` was cut before `[requirements]` got "no requirements are stated", below a note. So did a run that requires a metric which this release does not know.

## Cause

The cut file is valid TOML. And if a run had hashes, requirements that were not understood were dropped.

## Fix

Both are errors. Resolved scenarios have their tables in alphabetical order, so one that was cut before its requirements has no topology.

## Test

`a_run_without_hashes_that_has_lost_its_scenario_gets_no_verdict` and `a_run_whose_requirements_are_not_understood_gets_no_verdict`.

## Cost

A scenario that is whole, but that this release refuses, still gives a note. Its requirements hold, and stored runs must open.
