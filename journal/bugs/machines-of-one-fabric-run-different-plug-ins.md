# The machines of one fabric ran different plug-ins

Found by an outside trial of the fixes in [journal 740](../740-leads-and-limits-of-the-live-fabric.md).

## How it showed

A plug-in was rebuilt while its fabric ran. One machine lost power, and its `live up` was repeated. It exited with 0, and half of the NICs ran each law.

## Cause

Each machine takes a corrected law by itself, and links were checked only by the fabric's id and token.

## Fix

The key with which nodes prove themselves to each other depends on the plug-in too. Machines with different laws do not link up, and `up` exits with 3.

## Test

`live::ending::machines_join_only_if_they_run_the_same_plug_in`.

## Cost

The machine that took the other law is cut off until all have the same one. Its record notes the change even if it is given the first law again.
