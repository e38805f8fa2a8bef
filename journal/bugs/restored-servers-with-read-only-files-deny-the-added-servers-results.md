# Restored servers with read-only files denied an added server's results

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. Three servers were restored from before an addition, with the files that `add-server` had rewritten. They went on alone, and denied four saved results.

## Cause

A server waited for an added one only if its own note in its file said that this had joined. A read-only file never gets that note, and a fresh copy from the team's folder lacks it.

## Fix

A server leaves an added one out only if it is sure that this has not joined. That takes a file which it can write, and a store which `add-server` has told of the new certificate.
Always waiting would be simpler, but an existing test rightly has good disks go on without a server that was never started.

A store from between `add-server` and the first start, with a fresh and writable copy of the file, still goes on alone. Nothing on that machine differs from a cluster whose added server never started.

## Test

`restored_servers_that_cannot_write_their_files_wait_for_an_added_one` and `restored_servers_that_are_given_the_teams_files_wait_for_an_added_one`.

## Cost

After a loss of all power, servers with read-only files also wait for an added server that has never started, and name it.
