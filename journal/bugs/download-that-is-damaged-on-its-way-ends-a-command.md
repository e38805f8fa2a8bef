# A download with a flipped bit ended its command

## How it showed

A review found it ([journal 632](../632-leads-on-python-and-plug-ins.md)).

## Cause

A wrong checksum counted as a file of which the cluster has no sound copy.

## Fix

A server checks its copy before it sends it, so the client now asks the next server.

## Test

`a_file_that_is_damaged_on_its_way_is_asked_for_again`, with a stand-in for the server.
