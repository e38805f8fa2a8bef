# `cluster status` called a server whose disk was full down

## How it showed

An outside trial of the fixes after c35146c9 found it. Once a full server had failed to store a record, `status` said only that it was down or catching up.

## Cause

`status` had one warning for every server that failed its health check.

## Fix

A server tells its peers why its disk keeps it from answering, and `status` gives that in place of the general warning. This covers a disk that hangs too.

## Test

`a_server_that_can_store_no_record_sends_its_workers_to_another` in `crates/cli/tests/cli/cluster/small_disks.rs` waits for the warning.
