# Estimates ignored `nic.repace`

## How it showed

An outside trial of the estimates found it. Without repacing, a read surely passed at 2.1 ms where packets take 34 ms.

## Cause

The fluid model's pacer always uses the newest rate. The result depends on the rate at which one QP sends one packet, which steps do not resolve.

## Fix

The fluid pacer keeps the rate at which it last sent. Whether a QP still has a packet to send at its lowest rate is a matter of microseconds, so the first case is right on only one of three seeds. `nic.repace = false` stays a [gap](../530-gaps.md).

## Test

`queues::without_repacing_a_packet_at_the_lowest_rate_holds_its_qp_for_the_whole_gap` in the tests of `fabric-fluid`, and `gaps::a_setting_that_is_not_modelled_is_named_and_leaves_times_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
