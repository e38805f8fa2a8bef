# Quoted numbers in an earlier plan changed their meaning

## How it showed

A review of the fixes to the Python package and to plug-ins found it. A plan with `reads.servers = ["2", "4"]` read from host 2 or host 4 alone, where c35146c9 read from two or four servers.

## Cause

5d3ebdda applied Python's rule for strings to plans and to `[[advise.vary]]`.

## Fix

Both read a listed string as `--set` does, and the manual says so.

## Test

`test_a_listed_string_in_a_file_is_read_as_the_flag_reads_it` in python/tests/test_package.py.
