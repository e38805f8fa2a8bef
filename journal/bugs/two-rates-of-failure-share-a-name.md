# Two rates of failure had the same name

## How it showed

An outside trial of failure rates found it: "161 to slow link (host links) and 97.3 to slow link (host links)".

## Cause

The name had only the kind and the part.

## Fix

A name that is not unique also gives its place in `failures.rates`.

## Test

`automatic_seeds_go_on_until_every_kind_of_failure_has_run`.

## Cost

None.
