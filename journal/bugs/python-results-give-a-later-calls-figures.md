# Python's results gave a later call's figures

## How it showed

An outside trial of the clients found it. After two sweeps or searches with one `out`, the first object had the figures of the second.

## Cause

An object read its folder when an attribute was first used.

## Fix

An object takes the bytes of its table, verdicts, answer and page when its call returns. `Advice.scenario` follows its answer into `earlier-<n>`, and `table` refuses a run whose digest has changed.

## Test

`test_results_keep_the_figures_of_their_own_call` in `python/tests/test_package.py`.
