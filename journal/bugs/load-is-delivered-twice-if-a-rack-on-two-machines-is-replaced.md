# A rack on two machines ran its load while both were cut off, and their replacements delivered it again

## How it showed

An outside check of the live fabric found it. One machine had two hosts, a second had their leaf, and a third had the rest. The first two were cut off together, delivered the load, and were replaced. The replacements delivered it again.

## Cause

A host took any leaf on another machine for a way out, even if that leaf reached nobody else.

## Fix

If one of a host's keepers is on neither its machine nor its leaf's, the leaf must reach some other keeper, and tells the host whether it does (`relays_of` in `crates/live/src/wiring.rs`). A rack that is cut off thus stops its load, wherever its leaf is.
That holds for a star too, whose other keepers are hosts. The leaf's own record follows the same rule, and counts a copy only once the leaf has passed it on.

Any other keeper will do, even one on those two machines. To insist on a third machine would stop loads whenever one spine dies, if that is the only one elsewhere. The default placement of two spines on three machines is such a case.
So **two machines that have the hosts, the leaf and a spine can still be cut off together, deliver, and both be lost.** They cannot tell that cut from the death of the other spine, and every copy is then lost with them. The manual says what the copies guard against.

## Test

`a_rack_on_two_machines_that_are_cut_off_and_replaced_has_its_load_delivered_once` in `crates/cli/tests/cli/live/machines.rs` has a Clos and a star. Without the fix, 530 to 609 of its 1,000 messages were delivered twice in the Clos. The bug's script passes.
`the_load_goes_round_the_only_spine_that_is_on_neither_of_its_racks_machines` holds the other side.

## Cost

On three or more machines, a rack's load waits while all its spines are down, and its hosts drop their links once. Before, the messages within the rack went on, and the others failed. Nothing changes on two machines.
An outside check found that clients pay for the dropped links. When the only spine dies, a message inside a rack on several machines stalls for 2 to 6 s, against 0.2 s before.
A leaf that has thus lost all its links waits one `--silence` for its spines before its hosts rejoin, as one on their own machine does. `a_rack_that_runs_on_beside_its_replacement_is_the_only_one_to_deliver` has a silence of 60 s, and went from 83 s to 145 s.
