# An import ignored a patch for a switch of several chips

## How it showed

A JSON patch that replaces `/asic0/PORT/Ethernet0/speed` was imported without an error, and had no effect.

## Cause

A path of more than three names was taken for an item of a list inside a field.

## Fix

An operation whose path begins with a chip's namespace, or with `localhost`, is refused with its line. The import knows only switches of one chip.

## Test

`import::a_patch_for_one_of_several_chips_is_refused` in the tests of `config`. It failed before the fix.

## Cost

None.
