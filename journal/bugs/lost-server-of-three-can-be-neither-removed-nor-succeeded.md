# A lost server of three could be neither removed nor replaced

An outside trial of the operator's tools found it.

## How it showed

`remove-server` said to add a server first, and the new server waited for the lost one. With two of five lost, the removal of each waited for the other.

## Cause

Every change needed all the other servers, since they started again in turn.

## Fix

A change needs only a majority, and a fourth server may catch up from two. A server that is away can be removed while others are away too. See [journal 500](../500-one-list-of-servers.md).

## Test

In `crates/cli/tests/cli/cluster/resizing/lists.rs`: `a_lost_server_of_three_is_replaced_by_one_with_another_address`. `last_copies.rs` has the case of two of five.

## Cost

Between the addition and the removal, all three servers that are left must stay up.
