# The removal of the newest server skipped every check

An outside trial of the operator's tools found it.

## How it showed

With two copies and one lost disk, the server that had been added last was removed at once. Of 36 results, 4 to 8 were lost.

## Cause

Such a removal counted as undoing the addition, however long ago that was. The exemption existed because a newcomer that died held up every change.

## Fix

No removal is exempt from the proof of [journal 501](../501-proof-before-removal.md). A newcomer that dies holds nothing up any more.

## Test

In `crates/cli/tests/cli/cluster/resizing/last_copies.rs`: `the_newest_server_stays_while_another_has_lost_its_disk`.

## Cost

None beyond the proof's.
