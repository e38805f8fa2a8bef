# The cheapest design on sale was hidden by its own cheaper scheme

## How it showed

An outside trial of verdicts and advice found it. The verdict named a design for 120,000 as the cheapest on sale, where another passed on standard hardware for
36,000.

## Cause

Each design kept only its cheapest passing scheme.

## Fix

A design also keeps its cheapest passing scheme on sale, and the answer names that scheme and its cost.

## Test

`a_design_is_on_sale_if_any_of_its_passing_schemes_is`, in `crates/cli/tests/cli/designs.rs`.

## Cost

None.
