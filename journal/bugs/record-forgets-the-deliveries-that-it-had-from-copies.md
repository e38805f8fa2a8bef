# A record forgot the rows that it had from a switch's copies, once that disk was lost too

It was found by an outside check of [the fix that joins the records of several machines](joint-record-forgets-the-overflows-of-another-machines-lost-disk.md).

## How it showed

The machine with a star's hosts was lost, and the switch's machine wrote a record with all 100 deliveries from its copies. The switch then lost its disk, and the next record had none.

## Cause

`gather` took the copies out of a node's entries before it kept those in `recorded`.

## Fix

The copies are kept with the node's other entries, and are taken out afterwards.

## Test

`a_record_keeps_the_deliveries_that_it_had_from_the_copies_on_a_disk_that_is_lost` in `crates/cli/tests/cli/live/machines.rs`.

## Cost

The file `recorded` has each outcome once more for each node that keeps a copy of it.
