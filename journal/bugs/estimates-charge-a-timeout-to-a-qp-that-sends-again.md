# Estimates charged a timeout to a QP that sends again by itself

## How it showed

An outside trial of the estimates found it. After a rank had crashed for 1 ms, a sampled iteration took 1.43 s for 2.02 ms. Seven of 1,600 drawn scenarios had such a timeout too.

## Cause

A QP that was silent at the end of a window was taken to wait for its timeout. But it may send a tail loss probe, repeat a request for credit, or have data that waits for its own link. The fluid model lacked the second case too.

## Fix

None of those is charged a timeout. The iteration takes 1.99 ms, and six of the seven scenarios are within 8%. In the seventh, under `credit`, a window still charges a timeout that packets lack, and its marks are unsure.

## Test

`figures::a_qp_that_will_send_again_by_itself_is_charged_no_timeout` in the tests of `fabric-sampled`.
