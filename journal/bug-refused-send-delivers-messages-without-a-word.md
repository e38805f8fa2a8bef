# A `send` that was refused delivered messages and did not say so

## How it showed

A tester of the live fabric's clients found it. After `send --key k --count 1 old`, the command `send --key k --count 5 new` said only that `k-0` was refused. The other four were delivered.

## Cause

`send` ended at the first refusal, when up to 255 later messages were already with the NIC.

## Fix

After a refusal it takes no further message, and waits for those under way. It prints the outcome of each, names every one that was refused and the first that was not sent, and exits with 2.

## Test

`a_refused_send_accounts_for_each_of_its_messages`, in `crates/cli/tests/cli/send_and_recv.rs`.

## Cost

A refused `send` ends only when the messages under way have ended.
