# `live up` ignored a changed address or silence

Found by a review of the live fabric.

## How it showed

`live up` on an existing folder accepted other `--machines`, or only another `--silence`, and kept the old values without a word.

## Cause

The fingerprint leaves the addresses out, and a lone `--silence` counted as no option.

## Fix

Both are compared with the stored plan, and refused like any other change.

## Test

`another_address_or_silence_for_an_existing_fabric_is_refused_and_not_ignored` in the crate `live`.

## Cost

None.
