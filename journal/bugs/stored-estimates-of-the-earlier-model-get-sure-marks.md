# Stored estimates of the earlier model got sure marks

## How it showed

[An outside check](../1550-the-round-checked-from-outside.md) had commit 8e71031c make estimates, and this build judge their folders with `report`. The verdict said "Intervals hold for at least 99.9% of such figures".
But all five cases of the estimates' campaign that were known to be wrong at that commit had sure and wrong marks, 15 in all. One passed a read p99 under 823 µs at 112 µs, where packets took 988 µs.

## Cause

Intervals are worked out when a run is read, from its figures, its gaps and this build's widths. The widths were measured on this build's model, and the gaps that cure those five cases are found only when a run is made.

## Fix

An estimate of 8e71031c has no bounds and no `confidence`, as those of earlier releases have none. It is known by the lack of `estimation.hosts`. Its figures and tables are unchanged.
The code that read the `load` of such a gap is gone, and so is its unit test, since no gap of such a run narrows anything now.

## Tests

`no_mark_of_a_stored_estimate_of_the_earlier_model_is_sure` reads the folders that the real release wrote, one of which had a sure pass. `an_estimate_of_the_model_whose_errors_were_not_measured_has_no_bounds` has a gap with a `load`.

## Cost

The right marks of those estimates become unsure too. The changelog already asks for every estimate to be made again.
The verdicts and sweep tables that the release wrote keep its marks until they are made again, and so do the figures in a cluster's ledger.
