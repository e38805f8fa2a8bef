# `nscc` adapted quickly to delay alone where switches trim

## How it showed

With trimming, a priority that got a sixteenth of its link had its windows reset for delay alone.

## Cause

The scheme followed uet-htsim, which keeps that trigger. [Two independent accounts of the specification](../910-nscc-between-links-of-different-rates.md#the-sources) say that it is for fabrics that do not trim.

## Fix

The trigger is off where switches trim, unless `scheme.nscc.adapts_to_delay_with_trimming` is set, as it is in the `uet-htsim` profile.

## Test

`where_switches_trim_delay_alone_calls_for_no_quick_adaptation` in `nscc.rs`.

## Cost

Digests of `nscc` change where switches trim and a delay reaches four targets.
