# Windows closed the gap of a slow uplink that was a bottleneck

## How it showed

On 144 hosts with an oversubscription of 3:1, one of a leaf's eight uplinks ran at a quarter of its rate under adaptive spraying. A ring had 8.9 GB/s with packets. The sampled run gave it 4.9 GB/s and a narrow interval, so it surely failed limits that packets pass.
Under REPS at 2:1, another had 36% of the packets' bandwidth.

## Cause

In the fluid model the slowest switch of a group sets the pace of all, and packets probably avoid it in part. The windows start from that model's rates, and were within 25% of it, so they closed the gap.

## Fix

Windows do not answer for a slow uplink of a switch that is oversubscribed by over 1.5:1. [Journal 1510](../1510-unequal-paths-in-halls.md) has the measurements. The figure is still as far off.

## Test

`unequal_paths::windows_do_not_answer_for_a_slow_uplink_of_an_oversubscribed_leaf` in the tests of `fabric-sampled`.

## Cost

Such runs have more unsure marks. Two runs of the corpus's second half are among them.
