# Runs failed while the holders of their input were away

## How it showed

An outside trial of the queue found it. Both holders of an input were down for a minute, and its runs failed.

## Cause

A missing file counted as a crash.

## Fix

It counts only if every server is up. Otherwise the attempt is released after a second.

## Test

`a_missing_input_counts_against_a_run_only_if_every_server_is_up`.

## Cost

If the holders are lost for good, the runs wait until those are replaced or removed.
