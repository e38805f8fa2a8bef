# `run` passed over an earlier run that it could not list

## How it showed

Two users shared an `--out`, and the second might not read the folder of the first one's failing seed. `run` replaced the failing verdict by a pass, and said nothing of that seed.

## Cause

The search for earlier runs took every error for an empty folder, and a table that could not be looked up for one that is not there.

## Fix

A folder with the name of a run counts as a run if it cannot be searched, so `run` refuses it as it does a damaged one. It also refuses if a listing fails. The exception is a folder directly in `--out` that the user may not list.
That may have nothing to do with runs, so the verdict names it in a note.

## Test

`run_does_not_pass_over_an_earlier_run_that_it_may_not_read`. The bug's script passes.

## Cost

A verdict can still lack the runs of a scheme whose whole folder the user may not read, but says so.
