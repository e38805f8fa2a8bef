# `--seeds auto` left the best scheme without a rank

It was found by an outside check of searches.

## How it showed

A scheme that met 3 of 4 requirements was dropped after 10 seeds, and one that met 2 was the clear leader.

## Cause

Only ranked rivals were opened again, and only against the leader.

## Fix

A scheme gets more seeds if it has no rank, or if any scheme above it has more seeds and misses more.

## Test

`no_scheme_ends_without_a_rank_or_below_one_that_misses_more_on_seeds_that_it_lacks`.

## Cost

Five more runs in the case. The tests of the rule's error rates pass unchanged.
