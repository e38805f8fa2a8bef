# The import read five of NCCL's numbers as only older versions do

## How it showed

`NCCL_IB_RETRY_CNT=13` became 5 retries, where NCCL 2.32.7 keeps its default of 7.

## Cause

That version has a second parser for the traffic classes, the timeout, the retries and the count of QPs. It takes only a whole decimal number in range. We confirmed this in its `src/transport/net_ib/connect.cc` and `src/include/param/parser_default.h`.

## Fix

Those five are read in that way. A script does not say which NCCL runs it, so a note gives the older reading wherever the two differ. Keeping hexadecimal values was considered, since only a user of an older version would write them. It was rejected because the model has the figures of 2.32.7 everywhere else.

## Test

`a_number_out_of_range_counts_as_what_nccl_runs_with` and `a_note_says_what_an_older_nccl_makes_of_a_number` in the crate `config`. The tests of hexadecimal and octal numbers now use a variable that still has the older parser.
