# Archives of traces that were joined ran as a smaller job

## How it showed

A tester of the imports noted it. Two tar archives of four ranks each, one after the other in one file, ran as a job of four ranks, with exit code 0 and no warning.

## Cause

Reading stopped at the zeros that end the first archive.

## Fix

If another archive follows those zeros, it is read too, and must be whole. Anything else after them is still ignored, as `tar` ignores it.

## Test

`archives_that_were_joined_give_the_ranks_of_all` failed without the fix.

## Cost

Such a file gives another run than it did, and is refused if two of its archives hold the same rank.
