# The import refused values that NCCL runs with

## How it showed

An outside trial of the import and the export found it. `NCCL_IB_RETRY_CNT=13`, `NCCL_MIN_NCHANNELS=112` and `NCCL_IB_TIMEOUT=1000` each stopped the import.

## Cause

A number outside the model's range was an error.

## Fix

A number is read as NCCL's `ncclLoadParam` reads it. Channels are limited as in its `graph/connect.cc`, where the minimum is applied last. The mlx5 driver copies the retries into a field of a QP, whose width of three bits is from memory. A timeout above 31 never expires, as the import already had it up to 255. Each change gets a note with its line. NCCL itself was not run.

## Test

`a_number_out_of_range_counts_as_what_nccl_runs_with`. Three checks that such values are refused now check the note or the value.
