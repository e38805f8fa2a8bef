# An upgraded cluster that had grown split in two

## How it showed

An outside trial of the fixes to the list of servers found it. Under c35146c9, two new servers took the place of two of the first three. After the upgrade, the first three started from an old image. They worked as one cluster, and the new two as another.

## Cause

The first servers ignored the later list, since its authorities had no endorsements.

## Fix

The servers [endorse such authorities](replaced-server-cannot-join-a-cluster-that-grew-before-its-upgrade.md) once they are upgraded, and old images [give way to the later list](old-images-of-the-first-servers-overrule-the-working-cluster.md).

## Test

`a_replaced_server_joins_servers_that_were_added_without_endorsements` and `old_images_of_the_first_servers_give_way_to_a_later_list_that_is_working` in `crates/cli/tests/cli/cluster/resizing/old_lists.rs`.
