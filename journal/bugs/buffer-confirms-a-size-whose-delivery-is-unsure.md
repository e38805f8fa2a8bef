# `buffer` confirmed a size whose delivery was unsure

## How it showed

An outside trial of the one rule for passing found it. A fluid search confirmed 1 MB, with which packets lose 33 messages.

## Cause

A search that accounts for losses itself ignored the mark for delivery, and went by the bare figure.

## Fix

An unsure delivery passes in no search.

## Test

`a_search_that_accounts_for_losses_itself_does_not_pass_an_estimate_that_may_have_some`, in `crates/verdict/tests/verdicts.rs`.

## Cost

None.
