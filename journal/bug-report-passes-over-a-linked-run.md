# `report` passed over a run that had been moved and left a link

## How it showed

A failing seed was moved to another disk, and a symbolic link was left in its place. `report` replaced the failing verdict by a pass, and said nothing of that seed.

## Cause

The search for the runs below a folder follows no link, and passed over them in silence.

## Fix

It refuses a link that leads out of the folder, if that stands in for the folder of a seed or a scheme. Other links are passed over as before.

## Test

`report_does_not_pass_over_runs_that_were_moved_and_left_a_link`. The bug's script passes.

## Cost

A folder with such a link must be put right before `report`, `explain`, `check`, `save` or `run --resume` takes it.
