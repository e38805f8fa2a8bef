# A cluster's report named other causes than the command

## How it showed

An outside trial of verdicts and advice found it. It gave "unknown" where the command had "congestion control", and did not say why.

## Cause

The client does the reruns, and the cluster never gets them.

## Fix

The first page of any report says if causes lack their reruns.

## Test

`reruns_that_other_code_made_are_done_again`, in `crates/cli/tests/cli/causes/reruns.rs`.

## Cost

The two reports still name different causes.
