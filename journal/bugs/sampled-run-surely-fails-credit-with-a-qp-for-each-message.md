# A sampled run surely failed credit with a QP for each message

## How it showed

A comparison with packets on drawn scenarios found it. A broadcast got 1.58 ms for 1.15 ms, and surely failed 1.3 ms.

## Cause

The fluid model spread a QP's credit over the step even if it covered the whole rest of a message, so every message ended late. The windows were far from that model, and still narrowed its interval on one side.

## Fix

Credit that covers all that is left sets no limit. An all-gather went from 28% to 12% too slow. Windows that contradict the fluid model do not narrow its interval.

The broadcast's figure is still a third too long, and we have not found why. Another job with that setting was 40% too slow under `credit`, and 2.4 times too fast under RCCC. So a QP for each message is a gap under both schemes.

## Test

`contradictions::a_broadcast_under_credit_may_have_a_qp_for_each_message` in the tests of `fabric-sampled`. Also `figures::the_rest_of_a_message_that_has_its_credit_leaves_at_line_rate`.
