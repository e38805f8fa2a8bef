# A removed server with an earlier release's folder never ended

## How it showed

An outside trial of the servers found it. A server missed the upgrade from 578639dc and was removed. Started with the new program, it waited for servers that were working, and did not exit.

## Cause

Its upgrade waited for the records of a later ledger, and a server that the list lacks exchanges no records.

## Fix

That wait ends once the list lacks the server, which then leaves as any other does.

## Test

The trial's script, which needs the program of 578639dc. The test suite has no test of it.

## Cost

None was found.
