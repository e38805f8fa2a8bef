# One cut link kept restarted servers out

## How it showed

An outside trial of the operator's tools found it. The link between one server of five and etcd's leader was cut. No other server that restarted could join etcd again.

## Cause

The cut-off server joined as a learner, which the leader could not feed. etcd allows one learner, and another server's was removed only if that server was silent.

## Fix

A server that has waited 10 s for one server's learner removes it. It waits twice as long each time, so that slow members still get their turns.

## Test

`a_learner_that_never_catches_up_keeps_no_restarted_server_out` in `crates/cli/tests/cli/cluster/ledgers.rs`.
