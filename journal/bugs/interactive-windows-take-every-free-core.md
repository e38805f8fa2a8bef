# The windows of one sampled `run` took every free core

## How it showed

An outside trial of the cluster's queue added two idle workers while one owner had a sampled `run` and another had nothing under way. After 75 s none of the second owner's runs had begun.

## Cause

Interactive windows went before any sweep's run, whoever the owners were, and no share counted helpers.

## Fix

A leader's offer says how many cores its helpers have. Its windows go before a sweep's run only if its owner has no more runs under way, and no more with each of those cores counted as a run. Windows of several owners go by the same share. Queued runs still take turns, and suspend each other, by runs alone.

## Test

`server::matching::tests::an_interactive_runs_windows_share_the_free_cores_with_another_owners_sweep`.
