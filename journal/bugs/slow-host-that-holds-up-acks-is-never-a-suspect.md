# A slow host that held up ACKs was never a suspect

It was found by an outside check of verdicts.

## How it showed

A write's ACKs waited behind a read at a slow host, and the cause was other traffic.

## Cause

Only the receivers of a load's data were looked at. A `slow_receiver` fault was lumped with all faults.

## Fix

Both ends count. If neither is slow but the waits point at a slow receiver, all of them are suspects. Faults that slow a receiver are taken away by themselves, under the cause `slow_receiver`.

## Test

`a_slow_host_is_named_if_it_only_holds_up_the_acks_of_its_writes` and `a_host_that_a_fault_slows_is_a_slow_receiver`.

## Cost

At most one more rerun.
