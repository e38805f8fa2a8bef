# `calibrate` took a read's latency for one way

## How it showed

A review against perftest's source found it. A bare table in `ib_read_lat.txt` gave NIC latencies of 2,966 ns in place of 1,207.

## Cause

Only the title was consulted, and a table without one was taken for a write.

## Fix

The verb comes from the title, the command or the file's name. If none has it, the table is refused.

## Test

`a_read_is_a_round_trip_whatever_names_it`.
