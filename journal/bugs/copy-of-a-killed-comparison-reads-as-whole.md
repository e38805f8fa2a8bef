# A copy of a killed comparison read as whole

## How it showed

An outside trial of verdicts and advice found it. After `cp -r out/* copy`, the report on the copy lacked no runs, and passed a scheme that fails on the later
seeds.

## Cause

The plan was in a hidden file, which `*` does not match.

## Fix

The file is now `planned-<hash>.json`. The hidden files of earlier versions are still read.

## Test

`runs_that_never_began_keep_a_folder_and_its_copy_from_passing`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

A copy of only one scheme's folder still has no plan.
