# `compare` ran a scenario under other schemes than the folder's

It was found by an outside check of verdicts.

## How it showed

A folder of `swift` was compared with `dcqcn` and `hpcc`.

## Cause

The folder's labels were intersected with the scenario's list.

## Fix

The scenario runs under the folder's labels unless `--scheme` is given. A label that it lacks keeps the module and parameters of the stored run. Two old tests had relied on the intersection, and now name the same schemes with `--scheme`.

## Test

`a_scenario_runs_under_schemes_of_the_folder_that_it_does_not_list`.

## Cost

The scenario is loaded once for each label.
