# Repeating an earlier release's sweep dropped its table

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. The changelog said that repeating the command simulates nothing. It simulated every run, and replaced a table that the new program cannot make again.

## Cause

A run's key has its build in it, and any command could replace any report. The changelog's row was true only of the commit that added it.

## Fix

Receipts say which build wrote a page, a table or an answer, and another build moves that aside. The row is corrected. See [Journal 1703](../1703-three-rules-for-upgrades.md).

## Test

`a_local_sweep_of_an_earlier_release_shows_no_sure_mark_and_is_kept_when_it_is_repeated`.

## Cost

Each upgrade leaves one more copy of a folder's reports, once a command is repeated there.
