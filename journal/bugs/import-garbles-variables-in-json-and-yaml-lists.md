# The import garbled variables in lists of JSON and YAML

## How it showed

An outside trial of the import and the export found it. In `["-x", "NCCL_IB_TC=136", "job"]`, the value kept its quote and comma, and was not used.

## Cause

A value ended only where a shell's word does.

## Fix

A value also ends at the punctuation of a list, or at an escaped quote or line break. An item of a list in YAML or JSON is certain to apply.

## Test

`a_variable_in_a_list_ends_where_its_item_does`.
