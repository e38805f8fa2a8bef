# A command could wait for ever for records that took over 20 s to send

## How it showed

An outside review of the queue found it in the code.

## Cause

`runs/read` and `runs/list` give up to 500 runs with all of their figures, and had a deadline of 20 s. A waiting sweep repeats such a call without limit.

## Fix

Both have the deadline of a file's transfer. Health checks still leave a server that has stopped within 5 s.

## Test

`records_may_take_longer_than_other_answers_while_their_server_is_healthy`, with a stand-in for the server.
