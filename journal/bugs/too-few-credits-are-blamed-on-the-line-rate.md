# Too few credits were blamed on the line rate

It was found by an outside check of verdicts.

## How it showed

A ring with 200 credits got 5.49 GB/s of 11.9, and was told to buy faster links.

## Cause

The rerun with faster links also made buffers unlimited, so it changed two things.

## Fix

A rerun without pauses comes first, and is named if it closes most of what is left. Making pauses a suspect of every load was the other way. It was not taken, because unlimited buffers also change a lone incast by luck, and would then be named before the scheme.

## Test

`a_link_that_too_few_credits_or_a_low_threshold_let_run_dry_is_not_too_slow`.

## Cost

One more rerun, for a run with pauses that misses without any suspect.
