# An import read `rate=400` as 400 Mb/s

## How it showed

A graph whose cables had `rate=400` was imported without an error.

## Cause

A number without a unit counts Mb/s, as SONiC's `speed` does. Whoever writes 400 almost certainly means Gb/s.

## Fix

A number below 1,000 without a unit is refused, with its line.

## Test

`import::a_rate_without_a_unit_is_refused_if_it_could_be_in_gigabits` in the tests of `config`. It failed before the fix.

## Cost

A link that really runs below 1 Gb/s needs its unit.
