# `calibrate` took the collective from the output of a build

## How it showed

An outside trial with other people's logs found it. `all_gather.log` was fitted as an all-to-all, which `make` had linked last.

## Cause

Any line with `_perf` overruled the file's name.

## Fix

Only a title or a command overrules the file's name. Lines that name object files are ignored.

## Test

`only_a_title_or_a_command_overrules_the_name_of_a_file`.
