# Replacing servers with empty ones during an upgrade lost results

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. Five servers of 8e71031c were replaced one at a time by empty ones of the new build. After the third, 9 to 14 of 100 results had no copy.

## Cause

The scrub waited for a quorum, which a refused server never has, and files were asked only of servers of the same build. A long copy also ended when the source failed a probe of its health. `status` said only that the server was refused.

## Fix

Files are copied among all servers that answer and have caught up, and a server without a quorum still gets its share. Each server says whether it lacks files, and the command asks every one itself. [Journal 1700](../1700-copies-whatever-becomes-of-a-server.md) has the reasons.

## Test

`servers_that_are_replaced_by_empty_ones_of_another_build_get_their_files_and_say_so_until_then`.

## Cost

`cluster status` makes one more request to each server whenever there is a warning. An earlier release's `cluster status` cannot show the lack, so the manual names the new program's.
