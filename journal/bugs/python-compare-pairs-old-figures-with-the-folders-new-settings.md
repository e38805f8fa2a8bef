# `compare` took an object's settings from whatever was in its folder

It was found by an outside check of verdicts.

## How it showed

After the folder was emptied and used again, no setting was said to differ.

## Cause

The settings and requirements were read when `compare` was called.

## Fix

Results read their settings with their figures, and keep them.

## Test

`results_keep_their_settings_when_other_runs_take_their_folder`.

## Cost

Each run's scenario is parsed once more, side by side, and stays in memory.
