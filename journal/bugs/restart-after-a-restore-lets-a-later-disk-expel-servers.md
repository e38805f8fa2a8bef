# A restart after a restore let a later disk expel servers

## How it showed

An outside trial of the fixes to the list of servers found it. Four servers of five were restored from before two removals, went on with `--trust-this-disk`, saved results and lost power. When the fifth started, two exited as removed, with the only copies of a tenth of those results.

## Cause

A server resisted a later list only while it was working. Nothing on its disk said that an operator had chosen its own.

## Fix

A server that goes on without others notes that in `store/gone-on.json`, until it has heard them all. It then resists such a list after a restart too. Unless most servers of its list have that note, it gives way once the later list is working, or a server that went on with it has that list. [Journal 640](../640-the-leads-and-admitted-limits-of-the-servers.md) has the other options, and what is left.

## Test

`a_list_that_an_operator_has_trusted_outlasts_a_restart_before_a_later_disk_returns` in `crates/cli/tests/cli/cluster/resizing/old_lists.rs`.
