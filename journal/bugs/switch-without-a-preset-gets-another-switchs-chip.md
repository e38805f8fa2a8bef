# A switch whose model has no preset got another switch's chip

Found by an outside check of the imports and exports.

## How it showed

Three SN2700 leaves under two Arista spines were simulated as Tomahawk 2s. An incast was paused for 40.7% of its time, and not for 14.6%.

## Cause

A model without a preset cast no vote, as if the switch had no file.

## Fix

It votes for "no preset". No table can take a preset away, so `[switch]` has one only if every switch does. A switch of which nothing is known still gets the usual chip, now with a note.

## Test

`import_sources::a_switch_whose_model_has_no_preset_gets_no_other_switchs_chip` in the tests of `config`.

## Cost

Such a fabric has tables for tiers or named switches, which the live fabric refuses. Its switches have the default latency.
