# The workers of a full server never got a run

## How it showed

An outside trial of the queue found it. One server could store no record, and told its workers that there was no work while runs were queued.

## Cause

Its health did not depend on storing its peers' records.

## Fix

A server is unhealthy for 2 s after it has failed to store one.

## Test

`a_server_that_can_store_no_record_sends_its_workers_to_another`.

## Cost

`status` shows that server as down.
