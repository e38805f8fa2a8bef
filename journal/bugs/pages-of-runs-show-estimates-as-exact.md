# The pages of single runs showed estimates as exact figures

## How it showed

An outside trial of the pages found it. A fluid figure stood beside a packet figure, and nothing told them apart.

## Cause

Those pages did not read a figure's basis.

## Fix

Each estimate has its engine and its interval, in the words of the verdict.

## Test

`the_pages_of_runs_give_the_engine_and_the_interval_of_an_estimate`.

## Cost

None.
