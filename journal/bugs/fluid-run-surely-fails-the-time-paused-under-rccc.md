# A fluid run surely failed the time paused under RCCC

## How it showed

A comparison with packets on drawn scenarios found it. The fluid share was 60% for 9%, and surely failed 20%.

## Cause

One pause of 525 µs made the share of a short read. The interval of the longest pause had no lower end, since a queue may only just reach XOFF, but that of the share had one.

## Fix

A fluid share has no lower end. A sampled one allows for the loss of the longest pause.

## Test

`contradictions::packets_need_not_have_the_one_pause_of_the_fluid_model` in the tests of `fabric-sampled`.

## Cost

A fluid run never surely fails `paused_share`. The figure is still 58%.
