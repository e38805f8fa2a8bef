# `serve` repeated the answer of a damaged report

## How it showed

An outside trial of the clients and connectors found it. One flipped bit made it name a buffer that was never run.

## Cause

It read `report.html` and `verdict.json` without their hashes.

## Fix

A page or a verdict that differs from its receipt is named, and gives no answer and no marks.

## Test

`no_answer_is_repeated_from_a_damaged_report_or_for_runs_that_are_gone`.
