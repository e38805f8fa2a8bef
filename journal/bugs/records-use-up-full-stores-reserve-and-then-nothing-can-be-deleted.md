# Records used up the reserve of full stores, and then nothing could be deleted

## How it showed

An outside check of the operator's tools found it. Three of five stores were full, and a sweep went on with the other two until its records had taken the last byte of the three. `sweeps cancel` and `runs delete` then exited with 3.

## Cause

Only files had to leave a reserve, and a commit asked only for two copies of its files.

## Fix

The full stores [hand files over](full-server-stays-out-for-good-although-every-run-is-deleted.md). If most have used half of their reserve all the same, commits and saves wait.

The servers first said so in their heartbeats. In the second until the next, a quick sweep took 90 of the last 150 kB of the test's disks. So they say it in every exchange of records.

## Test

`records_never_take_the_room_that_full_stores_need_for_a_deletion`.

## Cost

None while most stores have room.
