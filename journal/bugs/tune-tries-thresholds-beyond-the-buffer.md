# `tune` tried ECN thresholds beyond the buffer

## How it showed

A reading of the searches suggested it, and a run showed it. With a buffer of 1 MB, 14 of the 28 values of Kmax that it tried were larger than that, up to 4 MB. Any of them could have won.

## Cause

The ranges followed the speed of the links and `switch.queue_limit`, but not the buffer.

## Fix

Both ranges move down until Kmax ends at the smallest buffer. Kmin then ends at a quarter of it. A small alpha can still keep a queue under that, which `run` warns of.

## Test

`no_threshold_is_deeper_than_the_buffer`.

## Cost

`tune` and `advise` draw other candidates if the buffer is under 4 MB for each 100 Gb/s of a port.
