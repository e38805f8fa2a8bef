# `--survive link` missed timeouts that recur

## How it showed

A trial of K26 compared the chosen cuts with 80 others, in ten configurations of 24 hosts with 1 ms of reconvergence. With timeouts of 2 ms, a chosen cut was the worst in all six. With timeouts of 0.2 to 0.3 ms it was not in any of four, and the slowest read took 1.29 ms where the chosen cuts gave 0.77 ms.

## Cause

A cut early in a read strikes many QPs, and one of them may time out several times before it finds a working path.

## Fix

If a timeout is shorter than the reconvergence, each figure must meet its limit with both times added. That was above every cut of those four configurations. One more cut would not do, since the worst link and moment changed from case to case.

## Test

`a_short_timeout_does_not_excuse_the_time_that_routes_take_to_change`.

## Cost

It is cautious, and very much so if routes are slow, since most QPs find another path after two timeouts. [Another cut could still fail an answer](survive-link-passes-an-answer-that-another-cut-fails.md).
