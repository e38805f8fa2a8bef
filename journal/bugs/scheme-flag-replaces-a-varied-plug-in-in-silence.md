# `--scheme` replaced a varied plug-in in silence

It was found by an outside check of plug-ins.

## How it showed

A sweep over two modules ran the first at both points.

## Cause

The path became `base` in a layer above the assignments.

## Fix

It goes below them.

## Test

`a_varied_module_replaces_the_one_that_gave_a_plug_in_its_label`.

## Cost

None.
