# Full coverage kept a timeout that only the fluid model had

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. After a storage host was down for 3 ms, the slowest read took 3.06 ms with packets. Full coverage surely gave 67.1 ms.

## Cause

A span does not end while the fluid model waits for a timeout, but the waits of QPs that had lost their routes did not count. The model also had that timeout wrongly, for two reasons. A crashed sender that had sent all its bytes did not begin again when it was back. And a new message did not reveal the loss.

## Fix

Those waits count, and both errors of the model are mended. Our first try mended only the second, and changed nothing: a NIC does not wake a QP for a new message if that QP has more to send.

## Test

`full_coverage::no_span_ends_while_the_fluid_model_waits_for_a_timeout_after_an_outage`, `far_off::reads_from_a_host_that_crashes` and `figures::a_new_message_reveals_what_was_lost_while_its_receiver_was_cut_off` in the tests of `fabric-sampled`.
