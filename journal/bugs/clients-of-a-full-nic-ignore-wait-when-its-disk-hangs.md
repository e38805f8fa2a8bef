# The clients of a NIC with 128 connections ignored `--wait` when its disk hung

## How it showed

An outside check of the live fabric found it. `recv --wait 5` still waited 35 s after a sync had hung.

## Cause

A silent client greets its NIC on a second connection, and takes a hang-up for a sign of life. The thread that accepts closed a connection beyond the limit, even while the NIC was stuck.

## Fix

That thread neither welcomes nor closes while the NIC is stuck.

## Test

`recv_gives_up_a_nic_whose_disk_hangs_although_it_has_no_room_for_a_greeting` in `crates/cli/tests/cli/live/healthy.rs`. Its first form acknowledged a message that it had not been sent, so the NIC refused and wrote nothing. The bug's script passes.

## Cost

None.
