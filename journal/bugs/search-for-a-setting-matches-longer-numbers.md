# `runs list nic.qps=1` also listed `nic.qps=16`

## How it showed

A review found it ([journal 632](../632-leads-on-python-and-plug-ins.md)).

## Cause

Any word but `seed=N` matched as a substring.

## Fix

A word that has `=` and ends in a digit does not match where the number goes on. The web pages use the same rule.

## Test

`a_search_for_a_setting_matches_only_whole_numbers`.
