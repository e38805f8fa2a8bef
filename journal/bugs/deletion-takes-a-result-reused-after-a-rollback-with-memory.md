# A deletion took a result that was reused after a rollback with memory

## How it showed

An outside trial of the operator's tools found it. All servers went back to a snapshot from before a deletion, with their memory. A command reused the result and called it saved. A later disk then joined, and its deletion took the result.

## Cause

A reused result got a new record only if none of its boots was still running. A rollback with memory keeps the boots.

## Fix

Every reuse writes a new record. A deletion also spares an unseen result that ended after it by the clock, which covers a run that is simulated again after such a rollback. See [journal 510](../510-what-a-deletion-takes.md).

## Test

`a_reused_result_outlives_a_deletion_that_did_not_know_of_the_reuse`, `a_deletion_spares_a_result_that_was_made_again_after_a_rollback_with_memory` and `a_renewal_that_crosses_a_deletion_…`.

## Cost

Repeating a sweep writes one record in each store for every result that it reuses, and each record grows by about 21 bytes. Deletions have a new field, and the protocol is 7.
