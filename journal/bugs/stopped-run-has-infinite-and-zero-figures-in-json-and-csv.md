# A stopped run had infinite and zero figures in JSON and CSV

It was found by an outside check of searches.

## How it showed

A healthy load that `until` stopped had `inf` and 0.

## Cause

The worst possible figure, which serves to rank, was written as it is.

## Fix

The JSON of `run`, a sweep's tables and Python leave such figures out.

## Test

`figures_that_a_stop_left_unknown_are_left_out_of_the_data`.

## Cost

A program that read `inf` there now finds no figure.
