# A slow deletion took a result that was made after it had looked

## How it showed

An outside trial of the operator's tools found it. `runs delete` listed three cancelled runs and was held up. Another user got a result for one of them, and the command deleted it.

## Cause

The command named what it had found by the time of first submission. That stays the same when a run gets a result, is saved again or is reused.

## Fix

The command names each run's version, and exits with 3 if it has had to keep one. It forgets the sweep only if none of its runs is left. See [journal 510](../510-what-a-deletion-takes.md).

## Test

The three tests `a_slow_deletion_…` in `crates/cli/tests/cli/cluster/deletions.rs`.

## Cost

The API has three more optional fields. A caller that sends only `submitted` is protected no better than before.
