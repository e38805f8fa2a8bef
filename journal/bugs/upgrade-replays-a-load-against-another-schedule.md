# An upgrade replayed a load against another schedule

Found by an outside trial of upgrades.

## How it showed

A job of 95afe40e with a storage network made a NIC panic after the upgrade, and the other NICs waited for it. Striped writes were delivered twice, to different hosts.

## Cause

The upgrade planned the load again from the scenario. Later fixes had given the same ids to other messages, and the NICs replayed their old outcomes against those.

## Fix

The upgrade runs the new plan on an ideal network, and compares each message with its rows in the event logs. If they differ, the rest of the load is left out, `up` says so, and the nodes tell the other machines. See [journal 520](../520-upgrading-a-live-folder-all-or-nothing.md).

## Test

`live::upgrade::a_load_that_is_now_planned_otherwise_is_left_out_on_every_machine`. The test beside it shows that an unchanged load goes on.

## Cost

Such a load is not finished. Nodes have one more message, `LoadLeftOut`. In a fabric with a load, a corrupt event log stops the upgrade until it is put back or deleted.
