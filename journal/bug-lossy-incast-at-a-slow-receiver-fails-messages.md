# Most messages of a lossy incast to a slow receiver failed

## How it showed

Under selective repeat, 53 of 64 messages of 4 MiB to a client of 5 Gb/s failed with no fault, although each sender got hundreds of ACKs.

## Cause

Only the cumulative ACK restarted the RTO or counted as progress. Each timeout forgot the selective ACKs, so the receiver's time went to duplicates.

## Fix

On a lossy priority, a selective ACK of a new packet restarts the RTO. After an RTO without progress it also puts off giving up, if that packet is no
smaller than the missing one. Putting off giving up alone left one message failing, after 3.96 s and 80 million drops. With both rules all arrive,
after 1.58 s and 23 million drops.

Under go-back-N a real NIC would give up too. `docs/model.md` no longer says that the rule for starved senders keeps all messages from failing.

## Test

`a_selective_ack_keeps_a_message_from_failing_though_its_first_packet_is_still_missing` in the model.
`on_a_lossy_priority_the_rto_does_not_forget_selective_acks_while_new_ones_come` pins the other rule.

## Cost

Digests change under selective repeat on a lossy priority, where the RTO used to expire while selective ACKs came.
