# A joint record called messages unfinished that a replacement had delivered

It was found by an outside check of [the fix that joins the records of several machines](joint-record-forgets-the-overflows-of-another-machines-lost-disk.md), which caused it.

## How it showed

A rack ran on alone for 15 s, and was ended, judged with the other machine, and replaced. The replacement's own record had all 600 messages acknowledged. The next joint record had their deliveries, but called most of them unfinished.

## Cause

A record keeps the last word on each message. Of two histories of one node, the one whose clock ended later came last. A rack that ran alone can be ahead of its replacement, which takes the others' time.

## Fix

The history that begins later comes last (`beginning` in `crates/live/src/recorded.rs`). The ends only break a tie.

Letting an acknowledgement outrank an unfinished row would need no order. But both machines may have acknowledged a message, and a node's totals and gaps depend on the order too.

## Test

`a_joint_record_has_a_replacements_acknowledgements_although_its_predecessors_clock_ran_further` in `crates/cli/tests/cli/live/machines.rs` has 726 unfinished messages without the fix. Its first form cut the rack off and let the other machine run on too, so the replacement was not behind, and it passed without the fix. The bug's script passes.

## Cost

None.
