# A finished run under CBFC overran the bound on pauses

Found by an outside check of the packet engine.

## How it showed

256 senders with credits for two frames on cables of 10 km were paused for 21 ms under a bound of 10 ms. The run was `finished`, and `describe` named no safe bound.

## Cause

The safe bound took every link to drain at its own rate. This one carried only its credits in each round trip, which is 0.65 Gb/s of 100.

## Fix

Each link's least rate on its credits is one more bottleneck. It counts the round trip, the spacing of updates, the period of reports if the link can lose frames, and the frames that carry least for their credits. See [1790](../1790-one-source-of-what-links-and-hosts-carry.md).

## Test

The engine's `few_credits_make_a_tight_bound_be_refused_for_one_that_then_holds`, and the campaign of `every_setting.rs`, which draws credits for one or two frames.

## Cost

With few credits and full frames, the bound that is named is several times what the run needs. No digest changes, but such a run is now refused at its first overrun.
