# Heavy bit errors on one plane were priced at several times their cost

## How it showed

An outside trial of the fixes to verdicts found it. At a bit error rate of 10⁻⁴, a failure that cost 45 ms was priced at 108 ms.

## Cause

Each QP was charged a timeout of its own, although QPs that lose packets in one collective wait together.

## Fix

The waits are counted one by one, and each moves the mean number of QPs that it struck. The figures are milliseconds, for a ring of four ranks on one seed.

| Parameters | Rate | Long run | Before | All QPs alike | **Data and clear-to-sends apart** |
|--:|--:|--:|--:|--:|--:|
| 2 million | 10⁻⁶ | 55 | 71 | 71 | 71 |
| 2 million | 10⁻⁵ | 67 | 128 | 77 | 93 |
| 2 million | 10⁻⁴ | 45 | 108 | 24 | 49 |
| 2 million | 10⁻³ | 20 | 86 | 17 | 29 |
| 16,384 | 10⁻⁴ | 10 | 30 | 15 | 21 |
| 16,384 | 10⁻³ | 10 | 30 | 10 | 13 |

The first try took all QPs to be alike, and gave half the cost at 10⁻⁴. The QPs of clear-to-sends lose far fewer packets, so they move later and one at a time.

## Test

A case of `bit_errors_on_one_of_two_planes_cost_what_a_long_run_loses`, and a unit test in `overlapping_timeouts.rs`.

## Cost

Over 16 cases the price is still 1.1 to 2.4 times the loss. The two cases above 2 had only one or two timeouts.
