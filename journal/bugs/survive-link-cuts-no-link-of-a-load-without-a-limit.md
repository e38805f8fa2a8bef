# `advise --survive link` cut no link of a load without a limit

## How it showed

An outside trial of the fixes to verdicts found it. An answer was confirmed although one cut made a load undeliverable.

## Cause

Only loads that a written requirement covers got a cut, and only on the links into a receiver's leaf.

## Fix

Some load that must deliver everything always gets a cut. The bridges of the switches' graph are also found, and one that such a message crosses is cut from the start, on whichever side it is.

## Test

`a_load_without_a_limit_must_be_delivered_without_any_one_link` and `the_only_uplink_of_a_quiet_sender_is_cut`.
