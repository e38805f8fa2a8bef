# A short delay on a cable's second line overruled its length

## How it showed

An outside trial of the fixes to the import and the export found it. One line gives a cable `length="300m"`, and the line from its other end gives `delay="25ns"`, which is about 5 m. The scenario gets 25 ns, and no note tells of the disagreement. The cable then needs far less headroom than one of 300 m.

## Cause

Commit 62f9a0b8. `Cable::merge` in crates/config/src/import/cable.rs does not compare a length with a delay, and links.rs prefers any delay.

## Fix

A length on one line is compared with the length that the other's delay implies. If they differ by over a metre, the longer counts, with a note.

## Test

`the_longer_counts_of_a_length_and_a_delay_on_two_lines_of_a_cable`.
