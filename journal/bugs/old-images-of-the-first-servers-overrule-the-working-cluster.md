# Old images of the first servers overruled the working cluster

## How it showed

An outside trial of the fixes to the list of servers found it. Two new servers had taken the place of two of the first three, which then all started from an old image. The new two exited with 3, and results that only they had were denied.

## Cause

Any working majority of an earlier list overruled a later one, although most servers of the later one were working too.

## Fix

A server first asks the servers of the later list. If most have stored it and have caught up, it takes that list up and catches up again, unless an operator has had most of its own list go on. [Journal 640](../640-the-leads-and-admitted-limits-of-the-servers.md) has the other options, and what is left.

## Test

`old_images_of_the_first_servers_give_way_to_a_later_list_that_is_working` in `crates/cli/tests/cli/cluster/resizing/old_lists.rs`.
