# The table of `advise` named other values than were run

## How it showed

A test that runs each row of a search again found it. On a Tomahawk, the rows of `advise` gave other digests.

## Cause

`sweep.csv` had each candidate's settings before they were rounded to what hardware accepts.

## Fix

A candidate's overrides include its roundings.

## Test

`test_the_rows_and_the_answer_of_a_search_run_again` in python/tests/test_package.py.

## Cost

The table has a column for each rounded key. Folders of earlier releases keep their tables.
