# An import let a backup overrule a switch's real configuration

## How it showed

Beside `config_db.json.bak`, the scenario had the backup's Kmin and priorities, without a note.

## Cause

All files of one switch were merged in the order of their paths, whole configurations too.

## Fix

Two whole configurations that have the same owner and differ are refused, with both their names. Nothing in them says which one the switch runs. That
also covers several switches that all call themselves `sonic`, which used to become one.

## Test

`import::two_whole_configurations_of_one_switch_are_refused_if_they_differ` in the tests of `config`. It failed before the fix.

## Cost

A folder with a stale backup must be tidied, or its files named one by one.

## Review

A reviewer read the fix and reran the bug's script. The refusal suggested a folder for each switch, which names it only if the graph has that name, so
it now says so.
