# A sampled run surely passed background traffic under `dcqcn-paper`

## How it showed

A comparison with packets on drawn scenarios found it. The last delivery came after 3.1 ms, and the sampled interval ended at 2.06 ms.

## Cause

The marks were luck. Also, windows measure the mean pace of flows and background messages, and that narrowed the interval of the last one.

## Fix

[Luck in marks](../720-luck-in-marks.md) is a gap. Under every scheme, the longest such message keeps the fluid model's interval, and so does `throughput`, which is that of the worst group.

## Test

`contradictions::the_mean_pace_of_windows_does_not_test_the_last_message` in the tests of `fabric-sampled`.

## Cost

About a tenth of the sampled marks on `last_delivery` become unsure.
