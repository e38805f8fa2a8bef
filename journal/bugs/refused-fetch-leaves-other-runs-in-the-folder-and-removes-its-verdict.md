# A refused fetch left other runs in the folder, and removed its verdict

## How it showed

An outside check of the operator's tools found it. A sweep was fetched into a folder that had another run with one of its schemes and seeds. The refusal came after the rest had been written.

## Cause

A conflict was found only when its run's turn came.

## Fix

The folders that exist are dealt with first, before any verdict is removed or any run is written.

## Test

`a_fetch_that_is_refused_changes_nothing`.

## Cost

None.
