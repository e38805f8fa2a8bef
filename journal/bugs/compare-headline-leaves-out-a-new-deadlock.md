# The answer of `compare` left out a new deadlock

It was found by an outside check of verdicts.

## How it showed

A change that caused 12 deadlocks was summed up as better on fairness, worse on reads, and perhaps luck.

## Cause

The summary knew only the metrics, and the notes only runs that stopped for good.

## Fix

Each side gets a verdict of its own, by the code that judges `run`. The answer begins with its deadlocks, broken promises and lost messages, and then the marks that changed.

## Test

`the_answer_begins_with_a_deadlock_that_only_one_side_has`.

## Cost

A run whose figures are not stored is now checked as well as measured.
