# A live host hung up on its healthy switch when every cable was long

## How it showed

An outside check of the live fabric named it as a lead. In a star with cables of 10 ms, one host sent 8 MiB to each of twelve others. It hung up on its switch three times, saying "it does not read what it is sent". The messages were delivered in the end.

## Cause

A connection was closed at 64 MiB unsent, and one step of such a fabric has 125 MB of frames.

## Fix

Frames do not count towards that limit. The clocks bound them, since a neighbour that does not read holds this node up.

## Test

`a_neighbour_may_be_behind_with_any_number_of_frames_but_not_with_other_messages` in `crates/live/src/node/wire.rs`.

## Cost

None.
