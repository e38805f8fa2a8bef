# HPCC slowed down in the fluid model whenever a flowlet moved

## How it showed

An outside trial of the estimates found it. Reads every 300 µs slowed from 23 to 70 µs, where packets stay under 23 µs.

## Cause

A new route reset the QP's telemetry, and the load of one busy step then stood for all the idle time before it.

## Fix

Links that both routes have keep their readings. A new link counts only by its queue until it has one.

## Test

`agreement::telemetry_shows_a_new_flowlet_that_its_links_were_idle` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
