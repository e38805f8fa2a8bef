# The files of a result that was never committed could never be deleted

## How it showed

An outside check of the operator's tools found it. With two of three stores full, the third kept every waiting result after its sweep was deleted, and `status` warned of them for good.

## Cause

A file is removed only if a record has released it, and a commit that found no second disk wrote none.

## Fix

Such a commit or save releases its files. They go once nobody has offered them for 10 minutes.

An upload whose sender dies before it asks for the commit still stays. No disk can tell that file from the last copy of a result whose record is on an absent disk.

## Test

`a_result_that_no_second_disk_took_does_not_stay_for_ever`.

## Cost

One small record for each result that is refused so.
