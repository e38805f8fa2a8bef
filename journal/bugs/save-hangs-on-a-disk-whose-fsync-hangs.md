# A save hung on a server whose fsync hung

## How it showed

A review of the fixes after c35146c9 suspected it. With a preloaded library that held up one server's fsyncs, a `save` that chose that server did not end, although the other two were well.

## Cause

The probe of a store only touched a file, so the server stayed healthy, and a caller waits for an hour for a healthy server. The probe avoided fsync because one large upload can hold that up for minutes.

## Fix

A second probe fsyncs the file every 3 s, and the disk hangs if that takes 21 s. Uploads are fsynced every 32 MiB, so they cannot hold the probe up for long.

## Test

`a_server_says_that_its_disk_hangs_although_only_fsync_does` in `crates/cli/tests/cli/cluster/small_disks.rs`.

## Cost

A large upload waits for its disk as it goes, and not only at its end. That was not timed.
