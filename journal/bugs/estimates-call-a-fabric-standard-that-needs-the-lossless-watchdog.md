# Estimates called a fabric standard that needs the lossless watchdog

## How it showed

An outside trial of the estimates found it. With packets the watchdog released ports 3,027 times. Both estimates said that the scheme runs on standard hardware.

## Cause

The fluid model lifted a pause without a record, and windows did not report the watchdog.

## Fix

The fluid model releases a port at the packet model's time, and records it. A sampled run counts at least the releases and escapes of its windows.

## Test

`queues::the_releases_of_the_lossless_watchdog_are_recorded` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
