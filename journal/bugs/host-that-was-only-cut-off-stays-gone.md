# A host that was said to be gone, and was only cut off, stayed so for good

## How it showed

An outside check of the live fabric named it as a lead. By reading, the marker of `live gone HOST` stayed if that host was only paused or cut off and then answered, so a later restart without proof would not have waited for it.

## Cause

The marker was removed only when that host called, which it does only after a restart of its own.

## Fix

It is also removed when the host answers a call.

## Test

`a_host_that_was_said_to_be_gone_and_was_only_paused_is_awaited_again_once_it_has_answered` in `crates/cli/tests/cli/live/confirming.rs`. Its first form paused a host that was also a backup, so the NIC waited for a backup and not for a host.

## Cost

None.
