# An upgrade misread the plan and ruined the fabric

Found by an outside trial of upgrades.

## How it showed

In 8 of 40 folders of 95afe40e and 578639dc, the upgrade gave the fabric an IPv6 address that it never had. No build could start it afterwards.

## Cause

The reader took the longest end of the plan that parsed. If the model's data ended in the bytes 1, 1 and 0, a longer end than the true one did.

## Fix

The layout must give every node the machine and the address that `fabric.json` lists, and the numbers before it are read backwards. A plan that was misread still has all the true bytes, so the next upgrade mends it. See [journal 520](../520-upgrading-a-live-folder-all-or-nothing.md).

## Test

`a_plan_is_read_rightly_whatever_the_models_data_ends_with` and `a_plan_that_an_earlier_upgrade_misread_is_mended` in the crate `live`, and `live::upgrade::an_upgrade_that_fails_replaces_no_file`.

## Cost

A folder from before c35146c9 needs its `fabric.json` to be upgraded. The format is now folder 6.
