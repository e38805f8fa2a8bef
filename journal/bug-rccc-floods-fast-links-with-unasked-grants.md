# `rccc` flooded very fast or long links with unasked grants

## How it showed

Seed 6710387 of [a campaign](119-a-campaign-of-hostile-scenarios.md) has links of 50 Tb/s and a grant for every 256 bytes. It did not answer Ctrl-C within 15 s. On a very busy machine it took 67 s to stop, and held
over 1 GB by then. Seed 6710361, with 100 km at 3.2 Tb/s, took over 1.5 GB. Both send only a few megabytes.

## Cause

A receiver goes on granting to each QP that it has served, up to 1.5 bandwidth-delay products, in grants of the usual size. There that is tens of thousands of grants or more after each small message.
A run stops at its next barrier, which is up to 100 µs of simulated time away, and a receiver of 50 Tb/s can send over a million grants in that time.

## Fix

An unasked grant is made larger if the credit would otherwise take over 1,024 of them, and holds the pacer for longer in proportion. So credit comes at the same pace, and a QP that asks meanwhile waits
for at most 0.15% of a base round trip by default. The two scenarios now finish with under 2 s of CPU time and 130 MB each.

## Test

`a_huge_unasked_credit_takes_few_grants_and_comes_no_faster`, in `grant_scheduler.rs`, failed without the fix, with 67,110 grants in place of 1,025.

## Cost

Such runs have other digests and less traffic from grants, and [differ from uet-htsim](../docs/schemes/rccc.md#where-it-differs-from-uet-htsim) in that. The pinned digests are unchanged.
A load that really fills links of 50 Tb/s with small packets was still slow to reach a barrier, until [a later fix](bug-large-run-stops-only-after-its-epoch.md).
