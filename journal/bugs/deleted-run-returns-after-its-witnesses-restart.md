# A deleted run returns after its witnesses have restarted

## How it showed

An outside trial of the operator's tools found it. A cluster went on from an old disk, did a run again and deleted it. Its servers restarted, and an absent one brought the first result back.

## Cause

The disks are the same as if the deletion had come first, and all servers had then been restored and had saved the result. [Journal 240](../240-a-deletions-witnesses.md) has the argument.

## Fix

The run still returns, and `runs list` now says that it was deleted. Nobody looks for a run that they have deleted, so `status`, `runs show` and `runs fetch` say so too, and its record has `has_returned`. Only clocks could tell the two histories apart. That rule was worked out and not built: a clock that goes back with a restored machine would make it delete a confirmed result.

## Test

`a_result_from_boots_that_a_deletion_never_saw_returns_and_can_be_deleted_for_good` checks those warnings.

## Cost

None.
