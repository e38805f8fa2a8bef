# The SONiC patch removed a profile that a Spectrum still named

## How it showed

An outside trial of the import and the export found it. After the merge, the lists of the ports' profiles named one that was gone.

## Cause

The patch replaced the profiles, but not the lists.

## Fix

A Spectrum's patch has both tables of lists, and the profiles that they name.

## Test

`a_spectrums_patch_has_only_profiles_that_its_driver_takes_and_all_that_its_ports_name`. No real switch was tried.
