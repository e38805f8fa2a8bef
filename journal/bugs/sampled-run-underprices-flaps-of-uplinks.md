# A sampled run underpriced flaps of uplinks

## How it showed

An outside trial of the estimates found it. It gave 0.011 GPU-hours a year where packets give 12.7.

## Cause

The cost went by the fluid model's iterations, which have no timeout for the packets on a link that fails.

## Fix

If [the stall that the estimate cannot show](../530-gaps.md) could exceed the delay that it does show, the verdict says that the cost is not known, and names the packet engine.

## Test

`sick_links::an_estimate_puts_no_price_on_a_flap_whose_timeout_it_cannot_show` in the command's tests.

## Cost

Estimates give no cost for short flaps.
