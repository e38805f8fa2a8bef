# A NIC that waited for its leaf kept closed connections, and refused new clients

## How it showed

An outside check of the live fabric found it. Eight `recv` commands waited for a NIC that had restarted while its leaf was down. After 16 s it held 128 sockets, and hung up on every caller.

## Cause

Each waiting client greets its NIC once a second. Closed connections were removed only in `Endpoint::poll`, which a NIC without a link does not call.

## Fix

Such a NIC calls `Endpoint::idle`, which removes them.

## Test

`a_nic_that_waits_for_its_leaf_frees_the_places_of_clients_that_have_gone` in `crates/cli/tests/cli/live/ending.rs`. The bug's script passes.

## Cost

None.
