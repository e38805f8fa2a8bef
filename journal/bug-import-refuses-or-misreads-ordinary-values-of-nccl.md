# An import refused or misread ordinary values of NCCL's variables

## How it showed

A script with `log "NCCL_IB_TIMEOUT=$NCCL_IB_TIMEOUT"` was refused, although the build from before the fixes had taken it. `options=(-x NCCL_IB_TIMEOUT=22)` and `NCCL_IB_TC=0x6a` were refused by both builds,
and both read `NCCL_IB_TIMEOUT=020` as 20.

## Cause

Since quoted text is read as a script, a message counted as a setting whose value is no number. An array's bracket stayed on its last value. Numbers were read as decimal, while NCCL reads them as C does, with any base.

## Fix

`NAME=$NAME` sets nothing, and gets a note if the script has not set the variable. A value that may never be applied and is no number is reported and not used. One that is certain is refused as before.
The bracket is removed from such uncertain text only, since a pattern of `case` ends in one too, and numbers may be hexadecimal or octal.

## Test

`a_variable_that_is_only_logged_or_handed_on_is_no_reason_to_refuse_a_script` and `a_number_is_read_as_nccl_reads_it`, in `crates/config/tests/config/import.rs`, failed first.

## Cost

None.
