# `compare` left out a scenario's only scheme in silence

## How it showed

An outside check of the fixes found it. A scenario whose change was all in its scheme got "Every figure is the same". 265ee6e6 compared the two schemes.

## Cause

A scenario runs under the folder's schemes, as the manual says. Nothing said that its own were left out.

## Fix

A note names them, with the flag that compares them. Keeping the scenario's own whenever the sides share none would bring back [the earlier bug](compare-runs-a-scenario-under-other-schemes-than-the-folders.md), and the files do not show which is meant.

## Test

`a_scenario_runs_under_schemes_of_the_folder_that_it_does_not_list`.
