# An answer with fast CNP was never run without it

## How it showed

An outside check of the searches found it. An answer rested on fast CNP, every stress test passed, and the exported configuration failed on 3 of 3 seeds.

## Cause

The test as exported had a list of two keys, which later features were not added to.

## Fix

The list is gone. The test takes every choice that the export's own accounts say no format writes, and gives it its default. That also covers CBFC, spraying, flowlets, loss probes and `nic.rto`. Assumptions stay, and so does the scheme.

## Test

`an_answer_is_also_run_without_fast_cnp_and_without_spraying`.

## Cost

One to three more runs for such an answer.
