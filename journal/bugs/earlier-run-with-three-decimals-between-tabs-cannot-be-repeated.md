# An earlier run with three decimals between tabs could not be repeated

## How it showed

Found by an outside trial of the clients. `run` refused the stored scenario of a run of c35146c9, because the point in its start time `12.345` might mark thousands.

## Cause

Only the loaders that read a run back excused a doubtful file. `run` on the folder's `scenario.toml` used the ordinary loader.

## Fix

Inputs count as stored if each already has its name in a run folder, and lies beside a `summary.json`. A cluster's workers do not see that folder, so they may still refuse such a file.

## Test

The scenario crate's `a_doubtful_file_is_read_as_its_run_read_it_only_in_the_folder_of_that_run`.
