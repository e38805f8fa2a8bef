# One dead port of eight tripled a transfer under Swift

Found by an outside trial of the packet engine.

## How it showed

A sprayed message of 64 MiB took 3.53 times as long when one of its receiver's eight links was down. The manual promises about a seventh longer.

## Cause

The packets that the dead plane took were signalled to the scheme as losses. All ports share one window, which Swift halved twice and regained slowly.

## Fix

The scheme is not told of losses that a dead plane is known to have caused, and its response to those that were found sooner is undone. [561](../561-a-dead-plane-is-not-congestion.md) has the options and the figures.

## Test

The engine's `the_packets_that_a_dead_port_takes_do_not_count_as_congestion`.

## Cost

A port that stays silent after a loss gets one more probe. Digests change in runs in which a QP that sprays over several ports loses a packet without a trim.
