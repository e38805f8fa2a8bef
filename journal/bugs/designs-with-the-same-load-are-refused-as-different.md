# Designs with the same load were refused as different

## How it showed

An outside trial of verdicts and advice found it. The same all-reduce at 100 and at 400 Gb/s was refused, because NCCL chose another protocol for each.

## Cause

The bytes that each fabric makes of the load were compared.

## Fix

Those bytes count only if the loads' own keys or files differ, or if background traffic offers another rate.

## Test

`designs_that_differ_only_in_their_fabrics_are_compared_without_a_note`, in `crates/cli/tests/cli/designs.rs`.

## Cost

None.
