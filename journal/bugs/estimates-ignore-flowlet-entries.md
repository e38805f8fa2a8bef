# Estimates ignored `routing.flowlet_entries`

## How it showed

An outside trial of the estimates found it. With 8 entries, an all-to-all surely passed at 1.3 ms where packets take 2.2 to 3 ms.

## Cause

Every QP of the fluid model chooses its own path.

## Fix

A table with fewer entries than a leaf has flows is a [gap](../530-gaps.md).

## Test

`gaps::a_setting_that_is_not_modelled_is_named_and_leaves_times_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
