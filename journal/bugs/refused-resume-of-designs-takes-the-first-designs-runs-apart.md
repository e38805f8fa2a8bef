# A refused resume of designs moved the first design's runs

## How it showed

An outside check of the fixes for upgrades found it, in one of those fixes. An earlier release's designs were resumed with a changed setting. The command exited with 2, but had moved one design's finished runs aside.

## Cause

[Each design's runs were moved](earlier-releases-designs-can-be-neither-finished-nor-judged-again.md) before its inputs were compared. That was known, and wrongly taken for harmless.

## Fix

The inputs and the reports of every design are checked before any run moves.

## Test

`designs_that_another_build_compared_are_judged_again_by_their_command`, which first gives a changed setting.

## Cost

None.
