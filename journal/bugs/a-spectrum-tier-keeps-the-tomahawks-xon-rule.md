# A Spectrum tier kept the Tomahawk's XON rule

## How it showed

An outside trial of the packet engine found it. One fabric gave a longest pause of 316 or 382 µs, depending on which chip was named in `[switch]`.

## Cause

Only the Tomahawks' presets have `xon_offset_counts`, so another chip's tier inherited it. Every preset has all other keys that a tier takes.

## Fix

A tier's preset always supplies the key.

## Test

`tier_settings::a_tier_with_its_own_chip_takes_nothing_from_the_other_chip` in the command's tests.

## Cost

Digests change for such fabrics, among them `two-sites`.
