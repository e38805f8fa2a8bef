# Automatic seeds never recalled a rival after the leader failed

## How it showed

An outside trial of verdicts and advice found it. A rival that was dropped after 5 seeds stayed last, although the leader failed one more requirement on a later
seed.

## Cause

Two schemes are compared on the seeds that both have, so their order stayed sure.

## Fix

A rival gets more seeds if the leader has a miss, a loss or a broken promise that it did not have on their shared seeds.

## Test

`automatic_seeds_recall_a_rival_once_the_leader_fails_on_a_seed_that_it_lacks`, in `crates/verdict/tests/verdicts.rs`.

## Cost

None.
