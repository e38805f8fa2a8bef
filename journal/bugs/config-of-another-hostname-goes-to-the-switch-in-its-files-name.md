# `spine1` was given the file of `storage-spine1`

## How it showed

An outside check of the fixes found it. The file had its own hostname, which is not in the graph. 265ee6e6 did not have this.

## Cause

A hostname that fits no device fell back on the words of the file's name, one of which was `spine1`.

## Fix

A file that is called after its own hostname goes only by its folder.

## Test

`a_file_that_is_called_after_its_hostname_is_not_for_a_switch_whose_name_is_part_of_that`.
