# 1440: One switch that differs, from the import to the verdict

## The problem

A new user imported a fabric in which one leaf had ECN off. The import said so in a note, and then simulated the leaf as healthy, because each setting took the value of most ports.
No scenario could say otherwise: only whole tiers could differ, no table could turn ECN off, and the export refused even a tier's table.

## The design

- **`[switch.named.NAME]` has the type of a tier's table,** and is laid over its tier. The fabric keeps one set of settings for each tier and each table, and an index for each node.
  That replaces a lookup by tier with a lookup by index, so a fabric without such tables takes the same branch as before.
- **The key stays a name in the resolved scenario.** Faults and loads turn names into ids, but `--set` and `compare` should show `switch.named.tor-b.ecn.enabled`. A dot separates keys, so a name's dots become `_`.
- **`ecn.enabled = false`, and not thresholds out of reach.** The import writes 1 TB for a fabric that marks nowhere. For one switch that would hide the fact from `describe`, `explain` and the export, which would write a WRED profile.
- **Own tables have `ecn.by_rate`.** A real leaf has two speeds with two profiles, and a chip with other cells needs each speed's inherited thresholds rounded for it.
- **The import votes within each switch,** and then across the fabric. Ports that differ from the rest of their switch are still outvoted, with a note. If all switches of a tier get the same table, it becomes the tier's.
  Only whole tables are joined: a named switch's preset would otherwise replace a buffer that had moved to its tier.
- **Only the export rounds own tables,** in two more passes, tiers first. `advise` leaves these tables alone, so rounding them there would have changed keys that it promises not to touch.
- **A cause, `odd_switch`.** A rerun leaves the named tables out. Without it the only candidate for a leaf without ECN was the scheme.
- **The fluid model** already took thresholds link by link. Where packets are sprayed it joins the switches above a leaf into one, so it refuses a named switch among those.

## What failed

- The first import gave the shipped rack's spine a table of its own for its buffer, 12.8 MB against 13.3 MB. All three switches have the same pool, and differ only in how many cabled ports reserve headroom.
  That table would have made `--set switch.buffer` miss the spine, and the live fabric refuse the scenario. Switches with equal pools now keep one buffer, as before.
- One of 40 random round trips through export and import changed the digest. Its alpha scaled with a port's speed and also differed by tier, and the import recognised scaling only if all switches had one alpha. It now tests each switch.

## What it costs

A cable has one headroom for both ends. Between switches with different cells, an import therefore gives both ends the smaller, and the round trip is not exact. Reruns leave out all named tables together, so they do not say which of several is to blame.
