# `calibrate` dropped or refused `hw_counters`

## How it showed

An outside trial with other people's logs found it. A file of those counters alone was refused, and counters with their paths were dropped.

## Cause

Counters were read only from a file with `rx_prio`, and all that stood before the first colon was the name.

## Fix

A counter is the last word before the last colon, in any file. A note says so if the counters were read on different numbers of NICs.

## Test

`hw_counters_are_read_alone_and_after_a_path_or_a_label`.
