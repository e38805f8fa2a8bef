# An old `cluster.toml` could not fetch once its servers were full

## How it showed

An outside check of the operator's tools found it. Two servers were added to three full ones. With the first file, `save` and `runs fetch` exited with 3.

## Cause

A full server passes no file on, and a client kept to the servers of its file.

## Fix

A client that finds its servers full asks them for the list, and goes on with all of it.

## Test

`a_file_that_names_only_full_servers_still_saves_and_fetches`.

## Cost

One more request to each server in a round that fails for a full disk.
