# `hpcc-pfc` resumed ports that stayed paused

## How it showed

An outside trial of the exports found it. Nine ports of a frozen fabric each got a resume at the last instant.

## Cause

The row of a pause that never ended lasts to the run's end, and the export took that for a resume.

## Fix

Such a row gets a resume only if the port counted one for it.

## Test

`a_pause_that_never_ended_is_exported_without_a_resume`.
