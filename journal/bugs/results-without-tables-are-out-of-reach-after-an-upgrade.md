# No program could fetch a result without tables after an upgrade

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. The new `runs fetch` refused it because only the earlier build can make the tables, and the servers refused the earlier program for its protocol.

## Cause

`Client::fetch_with` returned before it had downloaded anything. If making the tables failed under the same build, the download was thrown away too.

## Fix

A fetch writes all that is stored, and exits with 3 if it cannot make the tables. It names the command with which the run's own build makes them from the fetched `scenario.toml`. A later fetch by that build completes the folder.

## Test

`a_result_without_tables_is_fetched_with_all_that_its_own_build_needs_to_make_them`, on stores of 8e71031c and 265ee6e6. A test in `cluster/storage.rs` expected the exit code 2, and now expects 3 and then completes the folder.

## Cost

A fetched folder can be `finished` and lack its tables. Commands that need them name the missing file.
