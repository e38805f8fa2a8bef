# A deletion took results that a confirmed sweep had yet to renew

## How it showed

An outside trial of the fixes to deletions and upgrades found it. A deletion that arrived between a sweep's record and its renewals took 20 results that it had found before that sweep.

## Cause

A run's version changed only with the renewal.

## Fix

The version includes the submissions that name the run.

## Test

`a_run_has_another_version_as_soon_as_a_sweep_has_asked_for_it`.

## Cost

A deletion also keeps a run if another of its sweeps is forgotten meanwhile. It exits with 3, and can be repeated.
