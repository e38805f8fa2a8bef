# `check` called a machine's own record out of order after a sender on another machine had restarted

## How it showed

An outside check of the live fabric found it. Three machines went down and up during a load. `check` on the receiver's machine then said "messages numbered out of turn", and on the joint record it did not.

## Cause

A restarted sender posts again the messages that were delivered but not acknowledged. They take the first numbers of its new queue pair, and are not delivered.
The record closed that gap only for senders that the folder showed to have restarted, and this machine had nothing of the sender's.

It needs no `down`, only a restart of the sender. A `down` can even hide it, since `check` excuses a gap that follows a time which the receiver did not record.
A folder that had old event logs of the other machines, from an earlier joint record, knew as little of the restart.

## Fix

A sender on another machine counts as restarted if a message was delivered on a queue pair of which the folder has none of its rows (`crates/live/src/resent.rs`). Any other gap stays, for `check` to find, and so does any delivery that is out of order or repeated.

## Test

`no_machines_record_calls_a_load_out_of_order_whose_sender_has_restarted` in `crates/cli/tests/cli/live/machines.rs` failed in 3 of 3 runs without the fix. Its second round has the old event logs.
`a_gap_stays_unless_its_sender_may_have_restarted_unseen_on_another_machine` holds the other side. The bug's script passes.

## Cost

A record without the sender's rows cannot show a message that was skipped. The joint record can.
