# A result whose long scenario was lost was reused

## How it showed

An outside trial of the operator's tools found it. Every copy of the text that a sweep's runs shared was lost. Another sweep reused one of those results, which could not be fetched.

## Cause

Only the loss of a result's own files made it count as lost, and not that of its inputs.

## Fix

Any file that a result needs counts. The run is then done with the job of the latest submission, which has just uploaded its files.

## Test

`a_result_whose_shared_scenario_is_lost_is_simulated_again_for_another_sweep` in `crates/cli/tests/cli/cluster/storage.rs`.
