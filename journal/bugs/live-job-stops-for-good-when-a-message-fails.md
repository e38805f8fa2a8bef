# A live job stopped for good when a message failed

Found by a review of what the documents admitted, and by a trial with long outages.

## How it showed

A link of one rank was down for longer than `nic.give_up_after`. An all-reduce kept 82 of its 96 messages unfinished for ever, where a measuring run fails them. A pipelined job stopped with no failed message at all.

## Cause

A measuring run tells a receiver of a failure out of band, and a live fabric discards such events. In the pipelined job only a clear-to-send had failed, and that has no row in the record.

## Fix

A failure is already a durable outcome that neighbours copy. It now goes to every switch and to the message's receiver, which tells its load once. A restarted NIC replays the failures with its deliveries.

## Test

`live::load::a_job_fails_as_in_a_measuring_run_once_a_message_or_only_its_clear_to_send_has_failed`.

## Cost

Every switch keeps a row for each failed message of the load. The time at which a receiver learns of a failure depends on the machines. Measuring runs are unchanged.
