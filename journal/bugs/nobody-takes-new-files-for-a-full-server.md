# Nobody took the new files of a full server

An outside trial of the operator's tools found it.

## How it showed

Five servers kept three copies, and one was full. Of 30 new results, 14 to 21 stayed in only two stores.

## Cause

A save asked the first three servers that were up, and was content with two answers. Repairs fetched only a server's own share.

## Fix

A save asks the next server in place of one that refuses. A server that cannot take a file of its share has others hold it.

## Test

In `crates/cli/tests/cli/cluster/resizing/placement.rs`: `other_servers_take_the_new_and_the_lost_files_of_one_that_is_full`.

## Cost

At each comparison, a full server asks the others which of its missing files they have.
