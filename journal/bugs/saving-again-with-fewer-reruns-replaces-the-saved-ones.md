# Saving a run again with fewer reruns replaced the saved ones

## How it showed

A review of the fixes after c35146c9 suspected it. A second `save` of a run replaced its saved `reruns.json`, even with a damaged one.

## Cause

The record named only the latest file.

## Fix

The server merges the two files. Reruns that different measuring code made do not mix, so those of the server's own code stay. The control stays in every case.

## Test

`saving_a_run_again_adds_to_its_saved_reruns_and_takes_none_away`.

## Cost

A save with other reruns waits while every holder of the saved ones is away. Two saves at the same moment needed [another fix](two-saves-at-once-lose-saved-reruns.md).
