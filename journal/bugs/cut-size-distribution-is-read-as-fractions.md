# A size distribution that was cut short was read as fractions in silence

## How it showed

An outside trial of the clients and connectors found it. The file was cut after the `1` of `15`.

## Cause

Distributions lacked the warning that other files get for a last line without a line break.

## Fix

A column that ends at 1 on such a line gets that warning. It cannot be refused, since a whole file of fractions can have the same bytes.

## Test

`a_distribution_that_may_be_cut_after_a_first_digit_gets_a_warning`.
