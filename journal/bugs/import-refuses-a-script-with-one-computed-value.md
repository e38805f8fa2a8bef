# The import refused a script with one computed value

## How it showed

An outside trial of the import and the export found it. `NCCL_IB_TIMEOUT=${NCCL_IB_TIMEOUT:-22}` or `NCCL_MIN_NCHANNELS=$1` stopped the whole import.

## Cause

A value that was certain to apply had to be a number. The same held for `ip`, `mlnx_qos` and `mlxconfig`.

## Fix

For all four, `Expansions` works out a value that the script's own variables and defaults decide. Any other is not used. A note gives the line in both cases.

## Test

`a_value_that_the_script_alone_decides_is_worked_out`, and `a_value_that_only_running_the_script_would_give_is_reported_and_the_rest_is_imported`, which replaces a check that such a script is refused.
