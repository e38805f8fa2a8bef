# Restored servers and a later disk waited for each other

## How it showed

An outside trial of the fixes to the list of servers found it. Two servers of three were restored, went on with `--trust-this-disk`, removed a lost server and restarted. The third came back with a later list, and none of the three ever caught up.

## Cause

Only servers that have caught up could vote to overrule that list, and they could not catch up before it was overruled.

## Fix

If most servers have the same list, have noted the operator's word and have accepted no successor, they overrule the other list without a vote. The new version has the same servers, and so the same majorities. [Journal 640](../640-the-leads-and-admitted-limits-of-the-servers.md) has the other options, and what is left.

## Test

`a_list_that_an_operator_has_trusted_outlasts_a_restart_before_a_later_disk_returns` in `crates/cli/tests/cli/cluster/resizing/old_lists.rs`.
