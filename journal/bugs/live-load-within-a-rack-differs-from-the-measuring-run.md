# A live load within one rack differed from the measuring run

Found by an outside trial of the live fabric and its clients.

## How it showed

Under `nscc`, three messages arrived at 244, 248 and 249 µs live, and at 227, 249 and 255 µs in a run. Trimming thresholds differed too.

## Cause

For the sake of its timeouts, the live fabric overwrote `Fabric::base_rtt` with the longest round trip of all hosts. Schemes and switches read that field too.

## Fix

The live fabric keeps that round trip in its own `Timing`, and runs the model's fabric as the scenario builds it.

## Test

`live::hardware::a_load_within_one_rack_runs_exactly_as_in_a_measuring_run`.

## Cost

Clients on longer paths meet thresholds that were sized for the scenario's load.
