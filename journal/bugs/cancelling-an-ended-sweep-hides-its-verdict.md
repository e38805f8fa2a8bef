# Cancelling a sweep that had ended hid its verdict

## How it showed

An outside trial of the cluster's queue cancelled a finished sweep. The pages then called it "cut short", without a verdict.

## Cause

A server marked any sweep as cancelled, whether or not it had runs left.

## Fix

A sweep without pending runs is left as it is, and the command says so.

## Test

`cluster::repeats::cancelling_a_sweep_that_has_ended_changes_nothing`.
