# One Tomahawk halved the imported Pmax of switches without a preset

## How it showed

An outside trial of the fixes to the import and the export found it. Three SN2700 leaves and one Tomahawk 3 spine all have `green_drop_probability` 20. Nine of the twelve ports are NVIDIA's and mark with 20%. The scenario gets `pmax = 0.1`, and a note says that a tomahawk-3 rounds it down.

## Cause

Commit cf424174. `describe_ecn` in crates/config/src/import/sonic/queues.rs rounds by the preset of the whole fabric, and `describe` in hardware.rs gives switches without a preset no vote on that.

## Fix

Each port's Pmax is rounded by its own switch's chip before the ports are counted.

## Test

`only_a_tomahawks_own_ports_have_their_pmax_rounded`.
