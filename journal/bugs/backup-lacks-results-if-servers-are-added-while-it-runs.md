# A backup lacked results if servers were added while it ran

It was found by an outside check of the fixes to backups.

## How it showed

Three servers were added to three while `tar` copied their stores. Eight of 120 results were in no archive.

## Cause

A server gave up a surplus file as soon as the servers that should hold it had it. If all of those were new, no store had the file for the whole of the backup. The return of two absent servers could do the same.

## Fix

A server marks each copy that it gets after a record has named the file. A surplus copy goes only once a server that should hold the file has a copy without a mark, or with one that is a day old. A disk that is nearly full waits for neither.

We did not keep every surplus copy for a day, since each fetch through another server and each short absence would then use disk for that long. Nor could the files' times tell which copy is older, because each check of a copy renews them.

## Test

`a_result_that_moves_to_new_servers_stays_on_an_old_one_for_as_long_as_a_backup_may_take`. Its first form started the new servers by hand, so the status of the local cluster never listed them and it could not set its case up.
`wait_for_copies`, which other tests of resizing use to wait for the final places of files, was made to let the marks grow a day old. That hid [another bug](stand-in-copies-stay-for-a-day-after-servers-got-new-disks.md), and was undone.

## Cost

A copy that is made later takes an empty file for a day, and one more fsync. A server that still lacks files lists those in use at each save.
