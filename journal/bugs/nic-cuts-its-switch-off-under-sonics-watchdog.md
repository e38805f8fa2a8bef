# A NIC cut its switch off under SONiC's watchdog

Found by an outside check of the packet engine.

## How it showed

A leaf stormed on a priority without traffic. Under `drop` and `forward`, every NIC cut its whole link off, and a read on another priority failed.

## Cause

A NIC ran the lossless watchdog under every action but `off`. That made no difference while a storm paused all priorities.

## Fix

No real NIC has a watchdog, so with a `detection_time` a NIC waits. Without one the run must keep its bound. The NIC then reports a storm for the paused priority alone, and stops timing that pause, while its packets wait as they did on a link that was cut off.
Letting it wait in that case too would have refused every run with a long storm or freeze of a leaf.

A `restore` row after a cut-off now has the priority of its storm. It always had 3.

## Test

The engine's `a_leafs_storm_on_one_priority_leaves_the_other_priorities_of_its_hosts_alone` and `a_peer_that_was_cut_off_is_restored_under_the_priority_of_its_storm`.

## Cost

Digests change under `drop` and `forward` if a leaf storms or freezes for long. A NIC with several ports then leaves that leaf only by its timeouts.
