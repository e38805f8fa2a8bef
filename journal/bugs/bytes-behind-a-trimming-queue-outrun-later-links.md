# Bytes behind a trimming queue outran later links

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. Writes of 6.1 GB to eight links of 100 Gb/s cannot take under 61 ms, and packets took 67.4 ms. Both estimates gave 17.7 ms, and surely passed a limit of 45 ms.

## Cause

A QP offers each link a forecast of what the queues before it will pass. That forecast was made before the queue had trimmed, so it counted the trimmed bytes as waiting, and was far too low in every step. It also assumed that a whole step could be passed on early, which a low threshold forbids. What really arrived then crossed the later links uncounted.

## Fix

The forecast is made after the losses, with the real limit on what is passed on early. QPs count what they move beyond their offers, the counters of ports include it, and [the model checks every link](../1730-checks-of-physics.md). Trimmed headers now take their share of the link too. The figure is 80 ms. It is now too slow, probably since long steps have six times the trims of packets.

## Test

`far_off::writes_behind_trimming_uplinks` in the tests of `fabric-sampled`. It holds the figure to within a quarter of that of packets, and allows no breach.
