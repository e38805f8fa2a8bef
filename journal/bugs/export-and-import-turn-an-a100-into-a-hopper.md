# Export and import turned an A100 into a Hopper

Found by an outside check of the tuner against NCCL's source.

## How it showed

An all-reduce had 189.55 GB/s in `rounded.toml`, and 237.42 GB/s in the import of the same folder.

## Cause

The graph had the rate of NVLink but not the kind of GPU, on which the tuner's limits depend.

## Fix

The graph has each server's `gpu`, and the import reads it. For a SimAI topology it is the usual GPU of that architecture. Without the attribute, a note says that H100s are assumed.

## Test

`config_names::export_followed_by_import_keeps_every_name_the_chips_the_gpu_and_the_digest` in the tests of the command.

## Cost

None.
