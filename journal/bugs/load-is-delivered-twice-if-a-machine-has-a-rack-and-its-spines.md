# If `--place` put a rack and its spines on one machine, a replacement for it delivered the load again

## How it showed

An outside check of the live fabric found it. One machine had two hosts, their leaf and both spines. It was replaced, and the replacement delivered the load's one message again.

## Cause

The keepers of a host's outcomes ended at its leaf's neighbours, so all were on the lost machine.

## Fix

The spines pass such a host's outcomes on to a switch on another machine. That is the fix for [one dead leaf of two planes](one-dead-leaf-of-two-planes-stops-the-load-and-cuts-healthy-links.md).
A machine that also has every switch next to those spines, as a whole pod and the switches above it, still has the only copies.

## Test

That bug's test replaces a machine whose deliveries only such a switch knows of. The check's own case has one delivery.

## Cost

The load of such a rack waits while none of its spines reaches that switch.
