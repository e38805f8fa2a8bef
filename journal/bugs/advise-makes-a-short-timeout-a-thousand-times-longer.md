# `advise` made a short timeout 1,024 times as long

## How it showed

An outside check of the searches found it. A scenario with `nic.rto` of 262 µs passed under `run`. `advise` rounded its jobs' timeout to 268 ms, even under `--pin nic.rto`, and then asked for selective repeat.

## Cause

Jobs that share `nic.rto` retry for `nic.give_up_after`, which NCCL's seven retries cannot express, so rounding lengthens their timeout. No offer set `nccl.rto` unless the scenario had one, so that rounding overruled every shorter timeout.

## Fix

Each offer of a timeout now sets both keys if there are jobs, and one offer gives NCCL the scenario's own value. If `nic.rto` is pinned and jobs share it, `nccl.rto` is fixed at that value, and the headline says so. A candidate's timeouts are read after its rounding.

Holding `nccl.rto` unset under the pin was rejected, because the search would then simulate timers that no export can write. The rounding of `config export` is unchanged: with no run to go by, a job that waits is safer than one that gives up.

## Test

`jobs_can_keep_the_short_timeout_that_the_scenario_gives_to_all_qps`.

## Cost

Under the pin, a job gives up after eight of the short timeouts, as it would on real hardware, and the search simulates that.
