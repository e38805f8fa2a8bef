# Estimates ignored `nic.entropy_values`

## How it showed

An outside trial of the estimates found it. With two values, a load surely passed at 4 ms where packets take 7.5 to 10.5 ms.

## Cause

The fluid model spreads sprayed bytes evenly, however few values a QP has.

## Fix

Fewer than the 64 values that Ultra Ethernet recommends are a [gap](../530-gaps.md).

## Test

`gaps::a_setting_that_is_not_modelled_is_named_and_leaves_times_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
