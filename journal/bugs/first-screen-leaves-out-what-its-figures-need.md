# The first screen left out what its figures need

## How it showed

It counted the incasts that were late and not those with too little back-off. It dropped the baseline's column to save lines, and suggested more seeds where an unsure mark separated the best two. It failed "time paused" at 21.8% without saying how little of the traffic that was, and said "cause: unknown (99% at failed links or nodes)".

## Cause

Each was a shortening that lost the point. The next command looked only at the marks of the best scheme.

## Fix

Both counts are given. Only the width limits the columns, and the scheme that was named first is kept. A rival that estimates leave open gets more packets. A missed limit on pauses is followed by the share of all traffic, and a cause that no rerun has tried is "not tested".

## Test

The tests on incasts, pauses, a full screen and the next step, in `crates/cli/tests/cli/verdicts/wording.rs`.

## Cost

None.
