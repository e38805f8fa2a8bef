# An archive of traces that was cut between two members ran as a smaller job

## How it showed

A tester of the clients and imports found it. A tar archive of eight ranks' Chakra traces, cut to 4,096 bytes, ran as an all-reduce of four ranks, with exit code 0 and no warning.

## Cause

The `tar` crate takes the end of its input for the end of the archive, and nothing asked for the zeros that end a whole one.

## Fix

An archive is refused as truncated unless a header of zeros follows its last member.

## Test

`an_archive_that_is_cut_between_two_members_is_refused`, in `crates/scenario/tests/scenario/chakra.rs`, cuts an archive after every block and failed without the fix. The tester's script passes.

## Cost

An archive from a program that leaves those zeros out must be packed again. Those in run folders have them.
