# Python trusted a damaged table of a sweep

## How it showed

An outside trial of the clients found it. One flipped bit in `sweep.parquet` changed a figure twofold, and a short file raised pyarrow's own error.

## Cause

The file went to pandas without a look at the folder's receipts.

## Fix

Each file is checked against its receipts as it is read, and Python gets those same bytes. A file without receipts, as of an early release, cannot be checked, but raises `InputError` if it cannot be parsed.

## Test

`test_a_damaged_sweep_is_refused` in `python/tests/test_package.py`.
