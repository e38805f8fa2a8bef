# Mixed switches were told to run an export that is refused

## How it showed

An outside trial of the import and the export found it. `run` and `advise` suggested it, and the advice listed every key of the tier as unknown.

## Cause

Neither looked at the tiers, and the export's account had no entry for a tier's keys.

## Fix

Both suggest `describe`, and a tier's table is one omission.

## Test

`a_tiers_table_is_one_omission`. The suggestions themselves were checked only by the bug's script.
