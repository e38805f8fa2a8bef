# Python's `compare` failed in a forked process

It was found by an outside check of verdicts.

## How it showed

It raised a `TypeError`.

## Cause

A forked process loads a copy of the library, which does not know its parent's class.

## Fix

Results cross into `compare` as JSON.

## Test

`test_a_forked_process_can_call_and_leaves_its_parents_results` now compares too.

## Cost

The figures and settings are encoded once for each call.
