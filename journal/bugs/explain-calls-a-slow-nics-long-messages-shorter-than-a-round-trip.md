# `explain` called a slow NIC's long messages shorter than a round trip

## How it showed

An outside trial of the fixes for slow links found it. At an efficiency of 0.45 it said so of 16 MiB. No release has this bug.

## Cause

The ideal time had come to include the efficiency, and the sending time that it was compared with had not.

## Fix

Both include it.

## Test

`slow_links::explain_takes_a_slow_nics_sending_for_sending` in the command's tests.
