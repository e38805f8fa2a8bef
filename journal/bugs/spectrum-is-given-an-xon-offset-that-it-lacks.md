# A Spectrum was given an XON offset that it lacks

## How it showed

An outside trial of the import and the export found it. Each lossless profile had an attribute that `mlnx_sai_buffer.c` does not list.

## Cause

It was written for every chip.

## Fix

It is left out for a Spectrum, and reported as inexpressible.

## Test

`a_spectrums_patch_has_only_profiles_that_its_driver_takes_and_all_that_its_ports_name`. No real switch was tried.
