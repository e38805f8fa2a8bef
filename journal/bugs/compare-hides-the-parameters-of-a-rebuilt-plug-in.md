# `compare` hid the parameters of a plug-in that was built again

It was found by an outside check of verdicts.

## How it showed

A gain of 0.9 for 0.0625 was not listed, since the module's hash had changed too.

## Cause

Different values of `base` were taken for different algorithms.

## Fix

Parameters are also compared if both sides are plug-ins or have one label.

## Test

`the_parameters_of_a_plug_in_that_was_built_again_are_listed`.

## Cost

None.
