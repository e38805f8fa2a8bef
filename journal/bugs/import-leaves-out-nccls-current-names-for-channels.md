# The import left out NCCL's current names for its limits on channels

## How it showed

`NCCL_MAX_CTAS=4` was listed as not modelled, and the all-reduce kept 16 channels.

## Cause

Only the names with `NCHANNELS` were read. NCCL 2.32.7 also has names with `CTAS` and with `NRINGS`.

## Fix

All six are read, and combined as `src/graph/connect.cc` and `src/enqueue/enqueue.cc` of that version do. A note names each variable that another overrides.

## Test

`all_of_nccls_names_for_the_limits_on_channels_count` in the crate `config`.
