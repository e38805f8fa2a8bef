# The dropping watchdog let a stormed port's traffic in

## How it showed

A host sent a message in the middle of its own pause storm, after the watchdog had flushed its queue. The message was delivered at once.

## Cause

Only the egress queue was shut. SONiC also discards what the port's priority group receives (sonic-net/sonic-mgmt, `docs/pfcwd/PFCWD_MMU_Change.md`, which we read).

## Fix

A port discards the priority in both directions until it is restored. It also withholds a keepalive that watches that priority, or a live message whose data is discarded there could be kept alive for ever.

`counters` has `RX DROP`, from the new column `watchdog_rx_drops`. A new cause of drops would have been simpler, but programs that count the rows of cause `watchdog` would then have missed some.

## Test

`the_shipping_watchdog_discards_what_arrives_on_a_shut_port_until_it_is_restored` in the model's tests, and `counters::a_storming_host_cannot_send_while_its_port_is_shut` in the command's.

`the_shipping_watchdog_cuts_no_neighbour_off_though_its_probes_go_unanswered` expected the wrong behaviour: it showed that a neighbour was not cut off by forwarding its packet on the shut priority.
It now expects that packet to be dropped by the watchdog, and not for a cut link, and a packet of another priority to be forwarded at the same instant.

## Cost

Digests change under `watchdog.action = "drop"`, if packets arrive on a port that is shut.
