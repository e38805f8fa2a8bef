# `add-server` signed with the key of a server that had never joined

## How it showed

A review of the fixes after c35146c9 suspected it, and an outside trial of the operator's tools showed it. Once the lowest file in the folder was that of a server which was never started, every new server was refused.

## Cause

The command signed with the lowest file.

## Fix

It signs with every file whose server is on the list, and fails if there is none.

## Test

`the_file_of_a_server_that_has_never_joined_keeps_no_other_from_being_added`.

## Cost

Each addition puts one signature for each server in the list, where it put one in all.
