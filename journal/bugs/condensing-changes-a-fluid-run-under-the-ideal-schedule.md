# Condensing changed a fluid run under the `ideal` schedule

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. A ring had another digest when it was condensed, and a median slowdown of 1.195 in place of 1.006. Packets have 1.268.

## Cause

The fluid model recorded the messages of other schedules than NCCL's as totals only in a condensed run.

## Fix

It always records the slices of collectives as totals, whatever their schedule.

## Test

`figures::condensing_changes_no_fluid_run_under_the_ideal_schedule` in the tests of `fabric-sampled`.

## Cost

A small fluid run under `ideal` or `simai` has no row for each slice, as under NCCL.
