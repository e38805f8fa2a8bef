# The fluid model's RCCC went on speculating after it had heard from the receiver

## How it showed

A comparison with packets on drawn scenarios found it. With `nic.base_rtt = "40us"`, the peak queue was 8.8 MB for 0.59 MB, and its marks were sure.

## Cause

A NIC gives up its speculative credit at the first answer. The fluid model spent all of it.

## Fix

If its receiver is busy, a QP speculates for at most its own round trip and a step. Without that condition, a job on long cables became 15% slower, since an idle receiver grants unasked. The figure is 2.8 MB, and its interval holds that of packets.

## Test

`contradictions::an_rccc_sender_stops_speculating_when_it_hears_from_its_receiver` in the tests of `fabric-sampled`.
