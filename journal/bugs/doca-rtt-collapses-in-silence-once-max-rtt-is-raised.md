# `doca-rtt` collapsed in silence once `max_rtt` was raised

Found by an outside check of the packet engine.

## How it showed

On an empty path of 0.8 ms with `max_rtt = "5ms"`, a flow took 9,335 times its ideal time without a warning. A receiver of 200 Mb/s collapsed it in silence too.

## Cause

This is the example's law. It starts from a shortest round trip of 200 µs, which no answer is under, so every answer shows delay. The warning compared the path only with `max_rtt`, and left out a slow receiver's time for the data packet that a probe follows.

## Fix

Unset, `initial_min_rtt` is 200 µs or the QP's base round trip if that is longer, as Swift's `base_target` is. So raising `max_rtt` is enough, and `tune` can find it.
Making it follow `max_rtt` instead would have changed tuned runs on short paths, where a queue would then pass for the shortest round trip.

`Fabric::parameter_out_of_range` compares both keys with the round trip, including the slowest receiver's time for a packet. A warning and the verdict's first note give its words. Only the note knows the faults.

## Test

The engine's `doca_rtt_fills_a_long_path_once_max_rtt_allows_it`, the scenario's `each_parameter_of_doca_rtt_that_is_too_low_is_named`, and the command's `the_verdict_names_a_parameter_that_makes_a_scheme_collapse_at_a_slow_receiver`.

## Cost

Digests change only on paths of over 200 µs. A stored scenario has the key written out, and repeats.
