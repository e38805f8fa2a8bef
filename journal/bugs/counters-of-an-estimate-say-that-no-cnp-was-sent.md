# The counters of an estimate said that no CNP was sent

## How it showed

An outside trial of the exports found it. Switches marked thousands of packets, and every NIC had 0 CNPs, as if congestion control were broken.

## Cause

The fluid model leaves those counters at 0, and the export did not look at the engine.

## Fix

The export refuses an estimate, as that of a capture does.

## Test

`engines::an_estimate_has_no_counters_to_export` in the command's tests.

## Cost

The estimated traffic and pauses of ports are now only in the tables `ports` and `port_priorities`.
