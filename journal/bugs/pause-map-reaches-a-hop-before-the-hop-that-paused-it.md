# The pause map reached a hop before the hop that paused it

## How it showed

An outside trial of verdicts and advice found it. Hosts were reached after 84.1 µs, and the leaves that paused them after 92.8 µs.

## Cause

A port had the start of its first pause in the episode, however that pause had reached it.

## Fix

A port's time is no earlier than the first of the branch above it.

## Test

`no_branch_of_a_pause_map_is_reached_before_the_one_that_paused_it`, in `crates/cli/tests/cli/explain.rs`.

## Cost

Such a time is a lower bound.
