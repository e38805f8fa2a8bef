# A run that got its tables was committed twice, and its fetch could not be repeated

## How it showed

An outside trial of the fixes to the cluster's queue fetched a `--metrics-only` sweep, asked for one of its runs with tables, and repeated the fetch, which exited with 2. An outside check of the promises had twice reported a run as committed twice (P6.6).

## Cause

The second simulation was committed as a new result, with another summary. Nothing compared its digest with that of the result which it replaced.

## Fix

A run that has a result keeps its summary and figures. A later attempt only supplies the files, ends as `remade`, and is refused if its digest differs. The same holds for a result whose every copy was lost. Figures that are stored as a file are among those files.

## Test

`a_result_that_gets_its_tables_is_not_committed_again_and_its_fetch_can_be_repeated` and `a_result_takes_only_the_files_of_a_second_simulation_and_only_if_the_digests_agree`.

## Cost

The commit of a run that has had several attempts reads the stores once more. The name of the bundle still changes when it gains its tables.
