# After an upgrade, `live up` refused the options that had made the fabric

## How it showed

An outside check of the live fabric found it. A fabric of 8e71031c was upgraded, and its plug-in then failed. Repeating `live up` with the corrected law exited with 2, "holds a different fabric". So did the same options without any plug-in.

## Cause

The upgraded fabric has the defaults of the build that made it, and the same options give today's. The two fingerprints hash all settings.

## Fix

For a fabric that was upgraded, its own settings are the defaults of what is asked. A setting that the options give, a load, a fault and the scheme must still be the same.
A job or a flow file whose own keys have new defaults is still refused, and needs `DIR/record/scenario.toml`.

The stored fabric of 265ee6e6 showed another mistake. A build's name covers only the model, so a folder of an earlier format with the same model was not upgraded at all. The format's tag now counts too.

## Test

`the_options_that_made_a_fabric_still_name_it_after_an_upgrade` in `crates/cli/tests/cli/live/upgrade.rs`. The bug's script passes.

## Cost

Leaving a setting out is not refused for an upgraded fabric, which keeps the value that it has.
