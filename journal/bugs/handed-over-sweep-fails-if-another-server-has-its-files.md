# A sweep that was handed over failed if another departing server had its files

## How it showed

Journal 553 suspected it from reasoning. A test then showed a restored cluster listing a queued run whose scenario none of its servers had. The first worker to claim such a run fails it.

## Cause

With more servers than copies, a server has every record but only a share of the files. It uploaded the files that it had, and the cluster merged the sweep regardless.

## Fix

The cluster merges a sweep with queued runs only once their files are on two machines. All else is merged meanwhile. The departing server waits, and says which sweep it waits for.

## Test

`a_server_without_a_queued_sweeps_files_waits_for_the_one_that_has_them`. It removes one server's files by hand, in place of a larger cluster.

## Cost

If every copy of the scenario is lost, the server waits until the sweep is submitted again.
