# Python could not show the folders of `tune`, `buffer`, `sweeps attach` or designs

## How it showed

An outside trial of the clients found it. `open`, or the display of what it gave, raised `InputError` for each.

## Cause

`open` took every folder with `sweep.parquet` for a sweep's, and read the text from a state that only `sweep` writes. It also preferred an old `advice.json` to a later sweep.

## Fix

`StudyKind::latest_in` finds the latest command. Those four keep what they printed in `.fabric-bench-printed`, with a hash that ties it to their results. A folder without that file, as of an earlier release, displays its JSON or its table.

## Test

`test_a_folder_of_another_command_displays_as_that_printed_it` in `python/tests/test_package.py`. `test_a_cluster_from_the_wheel_runs_a_plug_in` covers `sweeps attach`.
