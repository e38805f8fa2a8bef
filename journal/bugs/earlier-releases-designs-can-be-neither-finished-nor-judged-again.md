# An earlier release's designs could be neither finished nor judged again

## How it showed

An outside check of the operator's tools found it. Three refusals pointed to each other, and one more run in a design's folder removed the answer for good.

## Cause

Only the designs' command with `--resume` writes that verdict, and it refused another build's results.

## Fix

That command moves the other build's runs aside and does them again, [as a resumed comparison does](../1703-three-rules-for-upgrades.md). Another build's answer is kept under a new name.

## Test

`designs_that_another_build_compared_are_judged_again_by_their_command`.

## Cost

The finished runs are simulated again.
