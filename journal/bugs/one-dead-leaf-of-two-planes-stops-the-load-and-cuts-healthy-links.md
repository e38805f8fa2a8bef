# With two planes on two machines, one dead leaf stopped its hosts' load and made them hang up on their other leaf

## How it showed

An outside check of the fix for [a load that was delivered twice](load-is-delivered-twice-after-live-gone.md) found it. With the default placement and one leaf dead, 18 of 100 messages were delivered, and the other plane's leaf lost its links to two healthy hosts.

## Cause

A load runs only while its outcomes reach a keeper on another machine, and keepers ended at the leaves' neighbours. The second plane's leaf and its only spine were both on the hosts' machine. So that plane was no way out, although it was whole.

## Fix

If a leaf and all the switches next to it are on a host's machine, each of those switches passes the host's outcomes on to one neighbouring switch on another machine, its *outlet* (`crates/live/src/wiring.rs`, `node/outcomes.rs`).
It tells the leaf whether it reaches that outlet, and whether it has heard all that the outlet has. The leaf passes both on to the host, with the messages that it already had for this.
The word that there is a way out now follows the outcomes that came from there, so that a load cannot go on between the two.

Another default placement would have been less code, and was rejected on paper. The placement is part of a fabric's fingerprint, so an existing fabric would refuse its own options and every replacement machine, and would keep the bug.
To let the load run on without a copy on another machine would bring the double delivery back.

## Test

`a_plane_that_leaves_the_machine_only_beyond_its_spine_carries_the_load_and_keeps_its_outcomes` in `crates/cli/tests/cli/live/load.rs` kills the leaf, and then replaces the hosts' machine.
The check's own case delivers all 100 messages, with no link lost. Its case of a rack that `--place` puts on one machine with all its spines, whose replacement delivered the load again, now has one delivery.

## Cost

Only such placements pay. They store one more copy for each spine, and a restarted NIC's load waits for the outlets as for its other keepers.
A plane whose nearest switch on another machine is further away than that, or that has none, is still no way out.
