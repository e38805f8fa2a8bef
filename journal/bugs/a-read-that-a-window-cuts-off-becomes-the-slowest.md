# A read that a window cut off became the slowest

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. Of 20,000 reads that hardly meet, the slowest took 5.8 µs with packets and 5.9 µs in the fluid model. A sampled run gave 21.9 µs, and surely failed a limit of 9 µs.

## Cause

A read counted as held whole if the fluid model had ended it in the window. If packets had not, their time was divided by the few bytes that had arrived, which stretched the read up to eight times.

## Fix

A read that packets have not ended says only that it takes at least the time that it has had. It is stretched by that if it is longer than in the fluid model, and is otherwise left out.

## Test

`far_off::many_short_reads` in the tests of `fabric-sampled`.
