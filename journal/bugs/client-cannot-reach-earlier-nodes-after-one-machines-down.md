# A client could not reach the earlier build's nodes after its own machine's `down`

Found by an outside trial of the fixes in [journal 740](../740-leads-and-limits-of-the-live-fabric.md).

## How it showed

The new build's `live down` ended one of three machines of commit c35146c9. `send --dir` with that folder then exited with 2.

## Cause

The upgrade wrote `"proves_token": true` into `fabric.json`, and clients took that to hold for every machine.

## Fix

On several machines the upgrade leaves that claim as it was, and `live up` makes it.

## Test

`live::upgrade::clients_ask_no_proof_of_other_machines_until_the_upgraded_fabric_is_started`.

## Cost

Until that `up`, clients send the token, as the earlier build's do.
