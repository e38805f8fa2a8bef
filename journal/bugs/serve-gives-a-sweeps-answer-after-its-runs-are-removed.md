# `serve` gave a sweep's answer after its runs were removed

## How it showed

An outside trial of the clients and connectors found it. The page named as best a scheme of which no run was left.

## Cause

Only a comparison's answer was checked against the folder.

## Fix

The runs in the table of a sweep on this machine must all be there. Otherwise the page says that the answer is out of date.

## Test

`no_answer_is_repeated_from_a_damaged_report_or_for_runs_that_are_gone`.
