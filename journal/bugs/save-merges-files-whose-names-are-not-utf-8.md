# `save` merged files whose names were not UTF-8

## How it showed

An outside trial of the operator's tools found it. Two files with names in Latin-1 came back as one, under another name.

## Cause

A bundle took each name as text, with one replacement character for any byte that is not UTF-8.

## Fix

Names are packed and unpacked as their bytes.

## Test

`files_whose_names_are_not_utf_8_are_saved_under_those_names` in `crates/cli/tests/cli/cluster/results.rs`.
