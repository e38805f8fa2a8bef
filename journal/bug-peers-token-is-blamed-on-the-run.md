# A peer with another token could fail a run as a wrong scenario

## How it showed

It was suspected from reading. In a test, one of two servers had another token, as while the token is being changed. The other lacked a file, and answered its own caller with 401.
A worker takes such an answer for a wrong scenario, and fails the run.

## Cause

`ensure_local_copy` passed a peer's error on as it was.

## Fix

A peer's refusal becomes 503, so the caller tries again. A worker whose own token is refused gives the run back instead of failing it; that part has no test.

## Test

In `crates/cli/tests/cli/cluster/stores.rs`: `a_peer_that_has_another_token_is_not_blamed_on_the_caller`. It fails without the fix.

## Cost

None.
