# A live fabric could not take a corrected law

Found by an outside trial of plug-ins.

## How it showed

A plug-in ended a NIC that had accepted a message. `live up` with the corrected plug-in was refused as a different fabric, so that message could never end.

## Cause

The law is part of the plan's fingerprint.

## Fix

Once a plug-in has failed and the nodes are down, `live up` takes a plan that differs only in its plug-in. On several machines it does so without a failure, since that may have been elsewhere. The record's scenario says for how long the earlier law ran.

## Test

`live::ending::a_fabric_takes_a_corrected_law_and_delivers_what_it_had_accepted`.

## Cost

Such a record has rows of both laws. A law that needs other things of the switches is still refused.
