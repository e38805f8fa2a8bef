# A small SONiC file made an import run out of memory

## How it showed

A file of 58 kB, whose one key listed 3,000 ports and 32 queues, aborted the import under a limit of 3 GiB.

## Cause

Every field was copied for every port and queue of its key.

## Fix

One switch's rows may take 256 MiB once they are expanded, and a key that lists ports 64 KiB. More is refused before it is copied.

## Test

`import::a_small_file_that_stands_for_millions_of_fields_is_refused` in the tests of `config`. It failed before the fix.

## Cost

None.

## Review

A reviewer read the fix and reran the bug's script, which passes, but tried no other case.
