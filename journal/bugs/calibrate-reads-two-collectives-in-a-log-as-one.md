# `calibrate` read two collectives in a log as one

## How it showed

An outside trial with other people's logs found it. Both tables of `all_gather_and_alltoall.log` were fitted as all-gathers.

## Cause

The first program in the file's name applied to every table.

## Fix

Each table's rows narrow down its program, by their count, reduction, root and checks. Its title, its command or the file's name must then leave exactly one. Otherwise the table is refused, as the first in that log is.

## Test

`each_table_is_its_own_collective_or_the_log_is_refused`.
