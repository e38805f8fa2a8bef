# A removal trusted what a server had said before it lost its disk

An outside trial of the operator's tools found it.

## How it showed

With two copies, one server was started with an empty folder, and another was removed at once. Of 48 results, 5 to 10 were lost.

## Cause

The guard judged by the last heartbeats, which outlast a server by seconds. The removed server then stopped at once.

## Fix

The leaving server stays until the others have checked and fsynced every file, and have all been asked again. See [journal 501](../501-proof-before-removal.md).

## Test

In `crates/cli/tests/cli/cluster/resizing/last_copies.rs`: `a_server_that_has_just_lost_its_disk_gets_its_files_before_another_is_removed` and `a_server_that_is_away_with_a_last_sound_copy_stays_and_the_result_is_named`.

## Cost

A removal reads every copy once.
