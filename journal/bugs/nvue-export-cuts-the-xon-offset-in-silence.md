# The NVUE export cut the XON offset in silence

## How it showed

An outside trial of the fixes to the import and the export found it. A Spectrum has a fixed `switch.headroom`, a dynamic threshold and `switch.xon_offset` of 57,600 B. The commands have `xon-threshold 19456`. `rounded.toml` keeps 57,600 B, and `notes.md` says that this is "Written for nvue".

## Cause

Commit cf424174. crates/config/src/export/nvue.rs limits `gap` to `USUAL_THRESHOLD`, but coverage.rs calls `xon_offset` written whenever `sizes_own_buffer` holds.

## Fix

An offset above the XOFF threshold of the port's own buffer is reported as one that NVUE cannot express, with the value that is written.

## Test

`an_xon_offset_that_nvue_cuts_is_reported`.
