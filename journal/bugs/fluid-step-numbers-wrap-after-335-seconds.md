# The fluid model took bytes from 2²⁶ steps ago for new ones

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. Reads that came 335.54432 s apart met a queue of 182 kB on an idle fabric. With ten of them a counter fell below zero, and the run could not be read.

## Cause

A sum of the board keeps only 26 bits of the number of its step, and nothing cleared it.

## Fix

All such sums are cleared whenever a run enters another period of 2²⁴ steps. The sums of a round that goes on are kept. The 32 bits of `served_step` are renewed then too.

## Test

`figures::a_read_is_no_slower_for_coming_two_to_the_26_steps_after_another` in the tests of `fabric-sampled`.
