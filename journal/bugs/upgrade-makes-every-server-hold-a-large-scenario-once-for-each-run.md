# An upgrade made every server hold a large scenario once for each run

## How it showed

An outside check of the fixes for upgrades found it, in one of those fixes. A queued sweep of 200 runs of a 2 MB scenario took each server from 75 MB to 830 MB, and no run had begun after 30 s.

## Cause

[Servers resolve queued runs again](../1703-three-rules-for-upgrades.md). They made the whole text of every job of a part at once, and loaded each afresh.

## Fix

Jobs are grouped by their text without its seed. Each group is loaded once, and one text is held at a time.

## Test

`the_seeds_of_one_scenario_are_loaded_together_and_each_gets_the_text_of_its_command`. With the script that found it, the first run begins after 1 s, and a server peaks at 352 MB.
That is still over the script's limit, because loading this scenario once takes 274 MB, as it does in `describe`. So the script stays among the known issues.

## Cost

Each job's text is made and hashed once more.
