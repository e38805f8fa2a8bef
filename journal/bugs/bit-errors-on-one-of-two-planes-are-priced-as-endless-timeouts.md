# Bit errors on one of two planes were priced as timeouts that never end

## How it showed

An outside trial of the fixes to verdicts found it. The job was said to lose two thirds of a day, where a long run has about five timeouts.

## Cause

The calculation of expected timeouts kept a fixed share of the traffic on the sick link, although a timeout moves a QP to the next plane.

## Fix

The timeouts end once each QP on the link has had one. The host's other link then carries that traffic on top. Each figure is the share of its time that a ring of four ranks loses.

| Case | Long run | Priced |
|---|--:|--:|
| 16,384 parameters, 10⁻⁶ | 3.3% | 4.2% |
| 16,384 parameters, 10⁻⁷ | 2.6% | 4.2% |
| 2 million parameters | 31% | 38% |
| 6 million parameters | 48% | 57% |
| One plane | 81% | 79% |

The first try also moved QPs under `timeout_action = "probe"`, and gave 1.6% for 83%. Their keepalives are answered, so they stay.

## Test

`bit_errors_on_one_of_two_planes_cost_what_a_long_run_loses`.
