# Uneven experts sent a token to one server more than once

## How it showed

A review of the loads against DeepEP found it. At an imbalance of 4, a server got up to 2.4 copies of every token.

## Cause

The busiest rank's excess was counted once for each expert, on top of the merged all-to-all.

## Fix

Each server and each rank gets the share of tokens that have an expert there, which is 1 − (1 − p)ᵏ for a share p of the load.

## Test

`jobs::uneven_experts_send_no_token_to_one_server_or_rank_twice` in the tests of `scenario`.

## Cost

A stored scenario of an earlier version is read with `routing.merges_excess = false`, so it repeats its run.
