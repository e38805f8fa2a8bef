# A joint record counted the last deliveries of a rack that was cut off, and its replacement delivered them again

## How it showed

An outside check of the live fabric found it. A rack on one machine was cut off and ended, and the machines were judged together. The machine was then replaced.
The next joint record had 1,004 to 1,007 deliveries of 1,000 messages, and `check` exited with 1.

## Cause

A rack delivers for up to two round trips after a cut, and those outcomes never leave it. [An earlier fix](load-is-delivered-twice-after-live-gone.md) left such deliveries out of a machine's own record.
But it counted them as soon as the folder had any event log of another machine, whether or not that log had the outcomes.

The rule had two more holes. It took any later process of a host to have passed on all earlier deliveries, which a replacement has not. And it ignored copies, so a leaf on the host's machine could bring a delivery back into the record.

## Fix

The load's messages carry no payload, so the record is the only place where a delivery shows. One rule now holds for every record of several machines: a delivery counts only if some disk shows that its outcome was relayed (`crates/live/src/tentative.rs`).
That is a copy at a keeper that is far enough, or the clock of a host or leaf that ran on for two round trips with its way out. Each disk is judged by itself, before it is joined with what earlier records had.
The deliveries that count are kept in `recorded`, so none drops out when the disk that showed it is lost. They are told apart by queue pair and time, so a replacement's delivery counts and its predecessor's does not.

To wait for a keeper's answer before each delivery would need no such rule. It would add a round trip between machines to every step with a delivery, and was not built.

## Test

`a_replacement_delivers_nothing_again_that_a_joint_record_has_counted` in `crates/cli/tests/cli/live/machines.rs` failed in 3 of 3 runs without the fix. The bug's script passes.

Its first form paused the two spines one after the other, and passed without the fix. The first pause stops the clocks, and the second spine then reads all that is under way. So it now ends one spine, and pauses the other later.

The four fixes to the records of several machines were also tried on 49 drawn histories of two to four machines, each with five restarts, lost disks, joint records or replacements of a machine that was cut off.
No message had two deliveries in all the records of a history, `check` always exited with 3, and the last record had all 1,800 messages.

## Cost

A joint record of a fabric that went down during its load may leave a few more messages unfinished. The file `recorded` has a key for each delivery, and its earlier form is still read.
