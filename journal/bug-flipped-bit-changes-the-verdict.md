# One flipped bit in a table changed the verdict, and `check` passed

## How it showed

A reviewer flipped 2,496 bits in seven tables, one at a time. Of those, 233 changed the report while `check` and `report` exited with 0, and one changed the winner.

## Cause

Nothing in a run folder had a checksum, and no reader worked the digest out again.

## Fix

`summary.json` lists a BLAKE3 hash of every other file under `files`, and ends with a `checksum` of its own bytes (`records/hashes.rs`, `records/checksum.rs`).
A table is hashed as it is written, so the hash is of what the disk was given. `Run::open` verifies the summary, the scenario and the inputs, and `Run::rows`
verifies a table the first time that it is opened. Every command reads through those two, so none has a check of its own to forget.

`check` alone opens a run unverified. It judges the rows that are there, because users are invited to rewrite tables, and reports each changed file under promise 4.
A summary with only one of the two fields counts as damaged, so a flip in a field's name cannot make the folder look like an old one.

The hashes are not part of `Summary`, so they do not go into a cluster's ledger. They travel in the packed folder. Tests and fuzz targets that doctor a run call
`renew_hashes`, and so still reach the code behind the hashes.

## Test

`one_flipped_bit_in_any_file_is_noticed_although_the_file_can_still_be_read` in `crates/cli/tests/cli/damaged_runs.rs` fails with the build from before the fix.
`every_bit_of_a_summary_is_guarded_by_its_checksum` in `crates/records/tests/run_folder.rs` flips every bit of a summary.

## Cost

The summary has two new fields. Each file is hashed when it is written, and once by each command that reads it. A run whose files were edited on purpose is
refused until `files` and `checksum` are taken out of its summary. No digest changes.
