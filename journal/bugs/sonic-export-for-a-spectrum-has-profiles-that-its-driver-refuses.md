# A SONiC export for a Spectrum had profiles that its driver refuses

## How it showed

An outside trial of the import and the export found it. Static thresholds were in dynamic pools, which `mlnx_sai_create_buffer_profile` refuses.

## Cause

The profiles followed Broadcom's tables.

## Fix

The lossy ingress profile has its pool's kind of threshold, with no limit. Queues with a fixed depth are in the static egress pool.

## Test

`a_spectrums_patch_has_only_profiles_that_its_driver_takes_and_all_that_its_ports_name`. No real switch was tried.
