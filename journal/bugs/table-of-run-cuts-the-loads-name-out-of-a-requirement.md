# The table of `run` cut the load's name out of a requirement

It was found by an outside check of verdicts.

## How it showed

A FAIL and a pass had the same label.

## Cause

The subject was cut from its end, which is the tag.

## Fix

A label with a tag loses only the middle of a tag of over 16 letters.

## Test

`requirements_on_two_loads_are_told_apart_by_their_tags`.

## Cost

Such a table may have room for fewer schemes.
