# `advise` never turned a named switch's ECN back on

## How it showed

An outside check of the searches found it. With ECN off on one leaf, `run` named the cause, but `advise` found nothing, or hid the fault behind an alpha of 1.

## Cause

No offer touched the tables of tiers or named switches, whose keys win over `[switch]`.

## Fix

Two offers come first in every search that has such tables. One turns ECN on wherever a table turns it off. The other unsets the thresholds and headroom of named switches that have no chip or buffer of their own. Each covers all such tables, because an import can have hundreds.

## Test

`a_switch_that_differs_is_made_like_the_others`.

## Cost

At most two more candidates for each parent. The search does not find out which of several odd switches matters.
