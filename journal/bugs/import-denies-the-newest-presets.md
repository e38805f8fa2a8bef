# The import denied the newest presets

## How it showed

An outside trial of the import and the export found it. An export for `tomahawk-6` or `jericho-3` came back without a preset.

## Cause

The import had its own list of seven presets.

## Fix

Each preset's file lists its models under `[chip]`, and the import reads the presets themselves.

## Test

`a_graph_may_name_any_preset` tries every file of a preset.
