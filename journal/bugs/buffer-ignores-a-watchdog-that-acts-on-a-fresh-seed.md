# `buffer` ignored a watchdog that acted on a fresh seed

## How it showed

A reading of the searches suggested it, and a run showed it. A size was said to pass on a fresh seed on which only the lossless watchdog had ended a pause storm.

## Cause

The caution looked only at the searched seeds.

## Fix

It looks at all of the answer's runs.

## Test

`a_buffer_search_says_so_if_the_lossless_watchdog_acted_only_on_a_fresh_seed`.

## Cost

None.
