# A condensed run cleared an incast that caused a pause

## How it showed

An outside trial of the packet engine found it. A read had the answer `too_late` with every row, and `no_pause_needed` when condensed.

## Cause

A pause inside the fabric is an incast's own if most of the QPs in use there carry incasts. A transfer joins slices across the idle time between them, so idle QPs counted as in use.

## Fix

The QPs in use are counted with and without the transfers of several slices. If the two counts disagree on a pause that would be the deadline, the answer is `unknown`.
The exact answer would need a new row for every connection at each such pause, which is what condensing is there to avoid.

## Test

`condensed_commands::an_incast_is_not_cleared_of_a_pause_by_qps_that_may_have_been_idle`.

## Cost

A condensed run judges fewer incasts.
