# A dead server's files were never copied again

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. With five servers and two copies, 31 to 48 of 100 results had one copy two minutes after a server died. A second death took 6 or 7.

## Cause

Each server repaired only its share under the whole list, which counts absent servers as holders.

## Fix

After 60 s of silence the next server in each file's order stands in, unless its disk is nearly full. [Journal 1700](../1700-copies-whatever-becomes-of-a-server.md) has the options.

## Test

`the_others_make_up_the_copies_of_a_dead_server_and_give_them_up_when_it_is_back`, which also has a full server take none.

## Cost

An outage of over a minute copies that server's share once, and the extra copies are removed afterwards. The test takes over a minute.
