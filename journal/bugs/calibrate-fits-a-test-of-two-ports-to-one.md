# `calibrate` fitted a test of two ports to one

## How it showed

An outside trial with other people's logs found it. A rack that gave 185 Gb/s over both ports became a model that gave 370.

## Cause

Every bandwidth test was simulated as one QP on one port.

## Fix

The test is simulated on two ports under `Dual-port : ON`. Its QPs take a port each on a bond, or if it is faster than one port. The same rack now gives 186 Gb/s. Where the log cannot tell, one port is simulated and a note says so.

## Test

`a_stream_is_simulated_on_the_ports_that_it_used`.
