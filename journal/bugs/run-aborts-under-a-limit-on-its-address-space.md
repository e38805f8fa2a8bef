# A run that passed the check of its memory aborted under `ulimit -v`

## How it showed

An outside trial of bad input and limits found it. `starter` is estimated at 100 MB, and aborted under 1 GB.

## Cause

`strace` showed that glibc reserves 64 MiB for each thread that calls its allocator. The check also compared resident memory with the whole address space.

## Fix

Under such a limit glibc gets one arena. The check takes off what the program and its stacks have mapped, and counts half of the rest, since lists grow by doubling.

## Test

`a_run_finishes_or_is_refused_under_a_limit_on_its_address_space`.
