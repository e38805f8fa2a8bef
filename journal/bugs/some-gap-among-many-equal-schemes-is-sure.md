# Some gap among many equal schemes was sure

## How it showed

A review of loosened tests found it. Among twelve equal schemes, that was so in 1,325 of 2,000 draws.

## Cause

Each pair was judged alone, although the leader is the luckiest of all.

## Fix

The call still goes pair by pair. Unless it is sure, the gaps that are shown hold together for all pairs. So a sure call never stands above a table that doubts
it, which is why [journal 140](../140-one-key-for-the-ranking.md) had dropped the wider intervals.

## Test

`among_twelve_equal_schemes_some_gap_is_sure_at_most_one_time_in_twenty`, in `crates/verdict/tests/verdicts.rs`, is back with its limit of 100.

## Cost

While the first place is not sure, a third scheme can widen the interval between two others.
