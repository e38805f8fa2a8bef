# An earlier run of NSCC with trimming repeated as another run

## How it showed

`export pcap` and `explain --causes` refused a run that 8e71031c had made, because it did not repeat with its digest.

## Cause

`scheme.nscc.adapts_to_delay_with_trimming` is off by default, and a stored scenario that lacked the key took that default. Its run had had the trigger.

## Fix

A stored scenario with trimming that lacks the key gets it turned on. A run in which a sender was faster than its receiver still differs, because that correction has no setting.

## Test

`a_run_from_before_nscc_s_setting_for_delay_repeats_with_its_digest` in the command's tests.
