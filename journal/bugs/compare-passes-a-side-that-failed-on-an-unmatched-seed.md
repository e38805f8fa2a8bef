# `compare` passed a side that failed on a seed that the other lacked

It was found by an outside check of verdicts.

## How it showed

It showed FAIL and then pass, although the second folder's verdict was FAIL.

## Cause

The marks were taken from the paired seeds.

## Fix

The marks are those of each side's own verdict, on all its seeds. If a failure of the first side was on a seed that the second lacks, the answer says so. A side's requirements are those of its latest run, as in its verdict, and not those of its first seed.

## Test

`a_side_that_fails_only_on_a_seed_that_the_other_lacks_still_fails`. The drawn comparisons now also hold every mark to the side's `verdict.json`.

## Cost

None.
