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

## The history of the test

Its first form demanded a refusal for 64 senders, both of full frames and of 100-byte messages. The second case was not refused. The commit "engine: the coordinator asks the experiment whether its load has ended" then let that case pass either way, without saying so and without demanding that the run finish. That broke our rule that a failing test is not loosened.

An outside check found this. It also confirmed that the first assertion was wrong, because that case really keeps the bound, with pauses of 82 to 90 µs under one of 300 µs.

Every case must now be refused, and must have a pause of over 300 µs under the bound that is named. Two cases have small frames. The case that keeps its bound is a test of its own, `small_frames_that_keep_a_tight_bound_on_few_credits_are_not_refused`, which demands `finished`.

| 100-byte messages | Under 300 µs | The longest pause under the named bound |
|---|---|---|
| 64 senders, 66 credits of 128 B | Finishes | |
| 256 senders, 66 credits of 128 B | Refused | 353 µs of 29 ms |
| 64 senders, 2 credits of 4,224 B | Refused | 707 µs of 120 ms |

In about 25 trials we found no load of small frames that overruns the bound which full frames alone would be given. With 2 credits of 4,224 B, full frames paused for 717 µs. So the term for the smallest frames is an upper limit that no test shows to be reached.
