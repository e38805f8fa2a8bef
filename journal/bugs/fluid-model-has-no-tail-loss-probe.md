# The fluid model had no tail loss probe

## How it showed

A review of the design found it. Lossy selective repeat took 135 to 203 ms where packets take 4.6 ms.

## Cause

Every loss that no later packet revealed waited for the whole timeout.

## Fix

The fluid model asks the packet model's loss detector when a probe is due.

## Test

`recovery::a_tail_loss_probe_spares_selective_repeat_its_timeouts` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
