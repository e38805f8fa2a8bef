# A joint record forgot the overflows that another machine had recorded before it lost a disk

## How it showed

An outside check of the live fabric found it. A switch on the second machine overflowed 67 times, `down` recorded that, and the switch lost its disk. The joint record on the first machine had no overflow, and `check` exited with 3 in place of 1.

## Cause

[The entries that a record has had](record-forgets-the-overflows-of-a-lost-disk.md) are kept in `DIR/recorded`. Machines are judged together by copying their `nodes` folders, and that file is not in them.

## Fix

On several machines, `down` also puts a copy of the file into a folder in `nodes`, which is named after its contents. So no machine's copy overwrites another's, not even that of the machine which it has replaced.
A record takes in every copy that it finds, and leaves one in their place (`crates/live/src/recorded.rs`). The entries are joined as a union, so the folders can be put together any number of times, on any machine.

The file could have been moved into `nodes` instead. It would then be lost with a disk that has all of that folder.

## Test

`a_joint_record_has_the_drops_that_another_machine_recorded_before_it_lost_the_disk` in `crates/cli/tests/cli/live/machines.rs` fails without the fix. The bug's script passes.

## Cost

On several machines, the recorded entries take twice the room on disk.
