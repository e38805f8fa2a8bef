# A sweep's file in UTF-16 was refused

## How it showed

A review of the readers found it. A scenario could be in UTF-16 or have a comment in Windows-1252, but a sweep's file and a `cluster.toml` could not.

## Cause

They had a reader of their own.

## Fix

They go through `fabric-opener`.

## Test

`bad_input::a_sweep_file_is_read_in_the_encodings_of_windows`.
