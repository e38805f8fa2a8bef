# A sampled run that broke an invariant still gave figures

## How it showed

An outside trial of the estimates found it. A plug-in trapped in a window. The run was `incomplete`, and yet had 30 metrics and full tables.

## Cause

Only the status of the fluid pass's summary was changed.

## Fix

The run goes back to its initial summary and its tables are emptied, as under the packet engine.

## Test

`runs::a_run_whose_window_violates_an_invariant_has_no_results` in the tests of `fabric-sampled`.
