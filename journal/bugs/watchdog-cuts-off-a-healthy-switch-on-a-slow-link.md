# The watchdog cut off a healthy switch on a slow link

## How it showed

An outside trial of the packet engine found it. With a bound of 200 µs and a link slowed from 25 to 1.575 Gb/s, six storms were reported and 170 lossless packets were dropped.

## Cause

The answer to a probe was due within a tenth of the bound, and the bound had been checked only against the cable's own rate. The time after which a port takes its link for quiet, and gives link credit, had the same mistake.

## Fix

[The link at its slowest](../550-links-at-their-slowest.md) gives each port both times.

## Test

`slow_links::the_watchdog_waits_for_the_answer_of_a_healthy_switch_on_a_slow_link` in the command's tests.

## Cost

Under a bound of less than twelve slow round trips, a hung peer on that link is cut off later. If that overruns the bound, the run is refused and names one that holds.
