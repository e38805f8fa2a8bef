# Designs were said to differ in settings that they share

## How it showed

An outside trial of verdicts and advice found it. Fair comparisons got the note on unfair ones, about `topology.delay`, `faults.b` or `switch.cell`.

## Cause

Resolved scenarios spell out delays and a chip's values, and give nodes by id.

## Fix

Delays and a chip's values count as part of the fabric, faults are compared by the names that they strike, and files by their contents.

## Test

`designs_that_differ_only_in_their_fabrics_are_compared_without_a_note`, in `crates/cli/tests/cli/designs.rs`.

## Cost

Designs with different chips get no note on any assumption in `[switch]`.
