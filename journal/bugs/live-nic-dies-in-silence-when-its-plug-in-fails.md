# A live NIC died in silence when its plug-in failed

Found by an outside trial of plug-ins.

## How it showed

When a law set a rate out of range, the NIC ended with an empty log, and `live status` gave no reason.

## Cause

A plug-in's failure unwinds without printing, for the engine to catch. A live node caught nothing.

## Fix

`serve` turns that failure into the node's error, which goes to its log and to `live status`.

## Test

`live::ending::a_nic_whose_plug_in_fails_says_so`.

## Cost

None.
