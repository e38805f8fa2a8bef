# One write as the second machine died stopped every read

An outside trial of the operator's tools found it.

## How it showed

Two of three servers shared a machine, and the other machine died. A deletion within the next 5 s rightly failed. From then on the two servers answered no read.

## Cause

The deletion was stored on both servers, and could never be settled on two machines. Every reading waited for it.

## Fix

Such a record cannot be ignored, since the dead server may have confirmed it. It is in most stores, though, so every later reading finds it.
While the servers in touch are all on one machine, it therefore enters the catalog, and queries go on. A result of that kind has `saved: false`.
Requests that confirm something or remove files still need every record on two machines. A server can be added meanwhile, which ends the wait.

## Test

In `crates/cli/tests/cli/cluster/resizing/placement.rs`: `a_write_as_the_second_machine_dies_stops_no_read_and_is_not_confirmed`.

## Cost

A query can show a write that was never confirmed. If the machine with most of the servers is then lost for good, `--last-survivor` on the other does not have that write.
