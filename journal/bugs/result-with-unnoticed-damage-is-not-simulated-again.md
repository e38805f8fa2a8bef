# A result was reused just after a fetch had found no sound copy of it

## How it showed

All three copies of a bundle were damaged, and a fetch said so. The sweep was repeated at once. It exited with 0 and simulated nothing.

## Cause

The server that answered the fetch noted the damage. Another took the sweep, and asked only those servers whose last heartbeat had told of any.

## Fix

A server that is about to reuse results asks every server that is up.

## Test

`damage_that_a_fetch_has_just_shown_to_one_server_is_acted_on_by_another`.

## Cost

One more round of calls for a sweep that reuses a result, which takes 2 s if a server has just been paused.
