# The example of `advise` showed an answer that it does not give

## How it showed

An outside trial of verdicts and advice found it. The manual showed 2 QPs, and the command gave 4.

## Cause

The example was not renewed when the search changed.

## Fix

It is renewed, and a test compares its answer.

## Test

`the_manual_shows_the_answer_that_its_example_gives`, in `crates/cli/tests/cli/advice/choices.rs`.

## Cost

None.
