# A cluster's page of ticked runs put them on the wrong sides

It was found by an outside check of verdicts.

## How it showed

After a colleague asked for two of the same runs, one comparison became two. Runs of an edited file joined the side of the unedited one, and no setting was listed.

## Cause

Sides were told apart by name, `--set` text and askers. A cluster's record has no settings.

## Fix

Runs are on one side if the hash of their resolved settings and their build are equal. A measured result now has that hash, so results without tables have it too. A cluster's page reads the settings from the run's bundle, and keeps the last 64. A result that an earlier version stored in a local sweep without its folder still has only its label to go by.

## Test

`ticked_runs_are_on_one_side_if_they_have_the_same_settings_whoever_asked_for_them` and `ticked_results_without_folders_are_on_one_side_only_if_they_had_the_same_settings`.

## Cost

Each record grows by 50 bytes. The page downloads one bundle for each side, which is slow for a large run. A local sweep with `--metrics-only` still cannot list its settings.
