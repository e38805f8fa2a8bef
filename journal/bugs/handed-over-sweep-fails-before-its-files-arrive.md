# A sweep that was handed over failed before its files arrived

## How it showed

An outside trial of the servers found it. An overruled server was paused just after it had handed its records over. All six runs of its queued sweep failed with "no copy of its scenario is sound".

## Cause

All records were handed over before any file, and a queued run fails if no server on the list has its files.

## Fix

The jobs and inputs of a sweep's parts are uploaded before their records are merged.

## Test

`a_queued_sweep_is_not_handed_over_ahead_of_its_files`.

## Cost

An input that the cluster has already may be uploaded again. A departing server that has the records but not the files, as with more servers than copies, is the subject of [another page](handed-over-sweep-fails-if-another-server-has-its-files.md).
