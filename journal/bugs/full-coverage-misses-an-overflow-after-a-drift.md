# Full coverage surely passed "no overflow" where packets overflow

## How it showed

On a lossy star, the last of 30 gathers met a read at one host, and packets dropped about 800. The fluid model was 2.5 ms ahead by then, so no span had that meeting. The overflow was 0 with no interval.

## Cause

All gaps of buffers closed at full coverage, since all traffic had packets. But loads meet at the fluid model's times, so those packets need not have the meeting that fills a queue.

## Fix

If no span had an overflow, a pause, a trim or a deadlock, the gaps that could bring one stay open, as at any other coverage. The figure itself is still 0, so the mark is unsure and not failed.

Spans also draw other bit errors than a packet run, and `drops = "none"` surely passed where packets lost three. The gaps of bit errors now always stay open.

## Test

`full_coverage_allows_for_bit_errors_that_no_span_drew`, and `full_coverage_allows_for_an_overflow_that_only_a_drift_has_hidden`.

An earlier test required every gap to close beside a queue limit, which was the bug. It now requires that without the limit, and that only the limit's gap stays open with it.

## Cost

At full coverage, a fabric whose queues come near a limit or a lossy threshold without any drop has no sure times either.
