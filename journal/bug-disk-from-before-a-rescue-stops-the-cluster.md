# After a rescue, one disk from before it stopped the whole cluster

## How it showed

A disk that had been written off returned after a rescue, while the other servers had no quorum. The two good servers then said that their disks were old, for good.

## Cause

The rescued log was shorter than the one that was given up, and high-water marks did not say which of the two they belonged to.

## Fix

Each rescue begins a *generation*, which is saved with the marks and which a server takes from the quorum that it rejoins. Marks are compared only within one, and a disk of an earlier one is old.
`marks.json` has a checksum now, since a damaged number in it would make good disks look old in the same way.

A ledger that all servers begin together, because every `etcd/` folder is gone, is generation 0 again. A disk from before that, which returns while the others have no quorum, can still make them wait for `--last-survivor`.

## Test

In `crates/cli/tests/cli/cluster/ledgers.rs`: `a_disk_from_before_a_rescue_counts_as_old_however_long_its_log`, which fails with the build from before the fix. `high_water_marks.rs` has tests of the rule and of the checksum.

## Cost

`marks.json` has two more fields. Files of earlier builds are read as generation 0.
