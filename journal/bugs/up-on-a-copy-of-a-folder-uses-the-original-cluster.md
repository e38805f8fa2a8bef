# `cluster up` on a copy of a folder used the original cluster

An outside trial of the operator's tools found it.

## How it showed

A backup of a local cluster's folder was started while the original ran. `up` reported success, and a deletion that was meant for the backup deleted from the original.

## Cause

`up` asked only whether something answered at each address with the token, and the original did.

## Fix

A server says which folder it has, by device and inode. `up` exits with 2, and starts nothing, if one answers from another folder.

## Test

In `crates/cli/tests/cli/cluster/resizing/lists.rs`: `a_copy_of_a_local_clusters_folder_does_not_start_while_the_original_runs`.

## Cost

None. The copy's `cluster.toml` still reaches whichever of the two is running, as any copy of that file does.
