# A server of another build ended workers of the right build

## How it showed

One of three servers was restarted with another build. `status` showed it as up, 5 of 12 workers of the right build exited with 2, and 2 of 12 runs were refused.

## Cause

A caller took one server's refusal of its build as final, and servers did not say which build they were.

## Fix

A caller tries the next server, and gives up only when a majority refuse its build. A majority, and not all that answer, because a server of the right build may be catching up just then. `status` names a server whose build differs from that of the one that answers.
Such a server still holds copies and a vote, so that servers can be upgraded one at a time, and docs/cluster.md now says so.

## Test

In `crates/cli/tests/cli/cluster/workers.rs`: `a_server_of_another_build_is_named_and_turns_no_caller_away`. It fails without the fix. The bug's script now exits with 0.

## Cost

A worker of the wrong build keeps trying, and says why, for as long as only a minority of the servers answer.
