# Causes counted a slow NIC's sending as idle links

## How it showed

An outside trial of the fixes for slow links found it. A lone read at an efficiency of 0.5 was "50% on idle links".

## Cause

A transfer's time on an empty network took the first link at its cable's rate.

## Fix

It uses `Latency::share_at`, as the ideal time does.

## Test

`slow_links::explain_takes_a_slow_nics_sending_for_sending` in the command's tests.
