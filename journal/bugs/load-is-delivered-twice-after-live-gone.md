# After `live gone`, a replacement delivered again what the earlier rack had delivered while it was cut off

## How it showed

An outside check of the live fabric found it. A rack on a machine of its own was cut off, and delivered a message of the load. It was ended and replaced as the manual says, and the replacement delivered the message again.

## Cause

No node waited for another to store an outcome, so the rack had the only copies.

## Fix

A host's load runs only while its outcomes reach a keeper on another machine (`crates/live/src/node/outcomes.rs`). A leaf on its host's machine says whether it passes them on, ahead of its next clock.
When it does not, the NIC logs its totals and starts again without its load, as a restarted one does. Its clock and its clients go on.

That leaves the deliveries of the last few steps before the cut, whose outcomes were on their way. To wait for an acknowledgement of each would add a round trip between machines to every step with a delivery.
The clocks already bound that window, because outcomes travel ahead of them. So the record of a single machine leaves a message unfinished if it was delivered within two round trips of the end of its load's run (`crates/live/src/tentative.rs`).
Such a delivery has had no effect outside the machine that its outcome has not preceded. It counts as soon as the load runs on, or the machines' folders are put together.

Holding the rack's clock was not chosen, since a part that is cut off is promised to run on. Giving such messages up at the replacement was not either, since the brief says that they are resent.

The copies guard against the loss of one machine. A host and its leaf on two machines that are cut off together, and are both replaced, can still deliver twice. That needs a majority of the machines, which two cannot have.
So can a host all of whose keepers `--place` has put on its own machine.

## Test

`a_replacement_delivers_nothing_again_that_its_rack_did_before_or_while_it_was_cut_off` in `crates/cli/tests/cli/live/load.rs` has a delivery in every microsecond. The bug's script passes.

## Cost

A host that shares a machine with its leaf drops its links once, and its load waits, while that leaf reaches no keeper on another machine. The default placement keeps a host and its first leaf apart. A machine's own record lacks the load's last two round trips.
