# Ports without ECN were exported with thresholds of a terabyte

Found by an outside check of the imports and exports.

## How it showed

The import of queues without a WRED profile was exported with `green_min_threshold: 1000000000064`.

## Cause

An import stands for "no marking" with thresholds of 1 TB, and rounding had no upper limit. SONiC reads them with `stoi` (sonic-swss at 1ae8941ba, `orchagent/qosorch.cpp`, lines 638 to 688). Its buffer sizes have 64 bits.

## Fix

Ports whose Kmin is above both 2³¹ − 1 and their switch's buffer get the profile without ECN. Any other threshold above that limit is rounded down to it, and the rounding is reported.

## Test

`import_sources::ports_that_do_not_mark_are_exported_without_ecn` and `round_trip::a_marking_threshold_is_rounded_down_to_what_sonic_reads` in the tests of `config`. `config_names::export_followed_by_import_keeps_every_name_the_chips_the_gpu_and_the_digest` in the tests of the command holds every number of a patch to its range.

## Cost

None.
