# After a second restore, a later disk expelled servers that an operator had trusted

## How it showed

An outside trial of the operator's tools found it. Three servers were restored twice from one backup. The second time, one returning disk ended two of them.

## Cause

A list that had overruled a rival took the place of every list up to that version, and so of the backup's own.

## Fix

It names the very lists that it has overruled.

## Test

`a_list_that_has_overruled_one_rival_is_a_rival_again_after_a_second_restore`.

## Cost

Disks that return with different versions of a rival list may each cost a vote.
