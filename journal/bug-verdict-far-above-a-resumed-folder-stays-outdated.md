# Open: a verdict far above a resumed folder stays outdated

## How it showed

A reviewer of [the fix for stale verdicts](bug-resuming-another-folder-leaves-a-stale-verdict.md) found it. After `report all` and then `run --resume all/o`, `all/verdict.json` still calls the finished run interrupted, and nothing says so.

## Cause

A resumption looks for reports in the folder that it is given, and in those of each run, its scheme and its comparison. `report` can write one any number of folders further up.

## Fix

There is none, and none was tried. A verdict further up may be about other runs, so it cannot simply be removed too. Running `report` on that folder again brings it up to date.

## Test

`known-issues/verdict/verdict-far-above-a-resumed-folder-stays-outdated/repro` is expected to fail.

## Cost

Nothing was changed.
