# Each `live down` listed the whole load again

Found by an outside trial of the live fabric and its clients.

## How it showed

With 960,000 messages still to come, the nodes' folders grew by 18 MB at each `down`.

## Cause

A node that is shut down wrote a row for each unsent message, whatever its event log had already.

## Fix

It leaves out the rows that its event log has unchanged.

## Test

`live::record::each_down_does_not_list_the_messages_that_are_still_to_come_again`.

## Cost

A node reads its event log once more when it is shut down.
