# A QP that was still sending never left a dead path

Found by an outside trial of the packet engine.

## How it showed

A message of 256 MB under `dcqcn` takes longer to send than its timeout. Its host had two leaves, of which one lost its uplinks, and the message failed on 5 of 6 seeds. On two planes it took 1.08 s in place of 0.15 s.

## Cause

A timeout moved a QP only if it was in no port's queue. A QP without a window is in that queue for as long as it has unsent data.

## Fix

Every move goes through `move_to`, which takes the QP out of its old port's queue. No message fails, and the read on two planes takes 151 ms.

## Test

The engine's `a_queue_pair_leaves_a_dead_path_although_it_is_still_sending_at_each_timeout`.

## Cost

Digests change in runs in which a QP with unsent data timed out twice, or once on several planes.
