# `advise` underpriced two purchases, and picked the dearer

## How it showed

An outside trial of verdicts and advice found it. Two uplinks of 200 Gb/s were priced at 4,000 and cost 7,600, where one of 400 Gb/s costs 5,600.

## Cause

The prices of single changes were added, although a rate and a number of links multiply.

## Fix

A candidate is priced by the bill of its own fabric. Each change shows what it adds to those before it.

## Test

`advice_prices_two_purchases_by_the_parts_that_they_need_together`, in `crates/cli/tests/cli/designs.rs`.

## Cost

A search with prices loads its scenario once for each combination of the listed hardware.
