# A cluster that had grown from one machine called its earlier results unsaved

## How it showed

An outside trial of the operator's tools found it. `runs show` found a result on three machines, while `runs list` and every sweep that reused it said that it was not saved.

## Cause

A record has `saved` and `copies` as they were at its commit.

## Fix

A server of a cluster with several machines asks the stores for the files of each such result that it shows. A repair now fsyncs the name of its copy too. Writing new records instead could have crossed a deletion.

## Test

`results_of_a_cluster_on_one_machine_are_called_saved_once_a_second_has_them` in `crates/cli/tests/cli/cluster/resizing/mod.rs`.
