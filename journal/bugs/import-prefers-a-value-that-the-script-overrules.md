# The import preferred a value that the script overrules

## How it showed

An outside trial of the fixes found it. It came with one of them, and was never released. 

## Cause

Any `.conf` file was taken for NCCL's own, and any variable's default gave way to other files.

## Fix

A file with `export` is a script. Only the default of NCCL's variable itself gives way.

## Test

`import_scripts::a_value_beats_a_default_and_that_beats_nccls_own_file_whatever_their_names`.
