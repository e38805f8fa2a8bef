# Estimates surely passed repeated incasts under HPCC and PINT

## How it showed

A comparison with packets on drawn scenarios found it, as cases 860269 and 860597. The slowest reads took 174 and 900 µs, and the fluid model gave 69 and 112 µs.

## Cause

Senders at the receiver's leaf end first, see the deepest queue, and begin their next messages with the lowest rates. The fluid model gave them no head start, and kept PINT's average in each QP. A window also kept the old load of an idle QP.

## Fix

Messages from further away have [a lag](../970-lags.md), and [a port keeps PINT's average](../971-the-load-of-a-port-under-pint.md). The fluid model now gives 190 and 953 µs.

## Test

`contradictions::repeated_incasts_under_hpcc_starve_the_senders_at_the_receivers_leaf` and `under_pint_those_senders_do_not_recover_between_the_incasts` in the tests of `fabric-sampled`.
