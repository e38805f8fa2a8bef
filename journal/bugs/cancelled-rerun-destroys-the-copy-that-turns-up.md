# Cancelling the rerun of a lost result destroyed the copies that turned up

## How it showed

An outside trial of the operator's tools found it. A result's holders started without their volumes. The run was asked for again, begun and cancelled. When the volumes were back, the servers removed the sound copies.

## Cause

The record of a cancelled or failed attempt replaced that of the lost result, and so released its files.

## Fix

Only a new result takes the place of an earlier one. A run that fails or is cancelled keeps its lost result in its record, and gets it back when a sound copy turns up.

## Test

`a_lost_result_returns_with_a_sound_copy_although_its_rerun_was_cancelled_or_has_failed` in `crates/cli/tests/cli/cluster/stores.rs`.
