# `buffer` answered more than the chip has

It was found by an outside check of searches.

## How it showed

It confirmed a size well above a Tomahawk 3's 67.1 MB.

## Cause

It searched up to four times the scenario's buffer, and never read the answer's hardware.

## Fix

With a preset it stops at the chip's buffer. If `--to` asks for more, the text and `beyond_chip` say what the chip lacks.

## Test

`a_buffer_is_sought_within_the_scenarios_chip_unless_more_is_asked_for`.

## Cost

A search with a preset that needs more now finds no size, unless `--to` is given.
