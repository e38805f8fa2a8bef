# `doca-rtt` still collapsed in silence if `nic.base_rtt` was set

Found by an outside check of this round's fixes to the packet engine.

## How it showed

A lone read of 300 MB over a round trip of 405 µs took 380 s with `nic.base_rtt = "13us"`, and nothing named a parameter. With `max_rtt` raised it still took 364 s, against 25 ms without that setting.

## Cause

The check and the default of `initial_min_rtt` both took the base RTT for the real round trip, which the scheme's probes measure.

## Fix

The fabric keeps the real round trip of its traffic for the check. If the base RTT is too short for the default of `initial_min_rtt`, the experiment gives the scheme the real round trip. A new field in `Path` would have done that for each QP, but users' own schemes build that type in their tests.

## Test

The scenario's `doca_rtt_is_held_against_the_real_round_trip_whatever_the_nic_assumes`, and the engine's `doca_rtt_fills_a_long_path_whatever_round_trip_the_nic_assumes`.

## Cost

Digests change under `doca-rtt` if the round trip is over both 200 µs and `nic.base_rtt`.
