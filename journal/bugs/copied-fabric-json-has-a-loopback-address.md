# A copied `fabric.json` sent clients to their own loopback address

## How it showed

An outside check of the live fabric found it. On machines that take their own names for 127.0.1.1, each machine's `fabric.json` listed that address for its own NICs.

## Cause

The file had what each name resolves to on this machine.

## Fix

If that is a loopback address and another machine's is not, the file has the address from which this machine would call the other.

## Test

`a_machine_that_takes_its_own_name_for_loopback_lists_the_address_that_others_reach` in `crates/cli/tests/cli/live/encryption.rs`. The bug's script passes.

## Cost

None. Behind address translation, the file has the inner address.
