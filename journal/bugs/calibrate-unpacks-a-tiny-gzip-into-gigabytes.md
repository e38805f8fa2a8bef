# `calibrate` unpacked a tiny gzipped log into gigabytes

## How it showed

An outside trial of bad input and limits found it. A log of 65 kB took 2.2 GB, and one of 204 kB aborted the program.

## Cause

Four readers each opened files in their own way. Those of `calibrate` and `validate` had no limit on growth, and `calibrate` kept every blank line.

## Fix

Scenarios, `calibrate`, `validate` and `config import` all use the crate `opener`, which has one limit on growth and one decoding of text. `calibrate` keeps no blank lines, and limits the others. `validate` refuses a pipe among an ns-3 case's files.

## Test

`every_reader_limits_what_it_unpacks_and_decodes_text_alike`.
