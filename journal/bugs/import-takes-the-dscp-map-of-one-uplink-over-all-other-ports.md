# The import took the DSCP map of one uplink over that of all other ports

## How it showed

An outside trial of the import and the export found it. RoCE landed in a lossy class if a leaf's first port had another map than the rest.

## Cause

Each map counted once for each switch, and the first port won the tie.

## Fix

Maps are counted by port, and by their contents. The ingress pool and RoCE's likely priority were also taken from the first port, and now come from most ports.

## Test

`the_map_from_dscp_is_that_of_most_ports_whichever_port_has_another`.
