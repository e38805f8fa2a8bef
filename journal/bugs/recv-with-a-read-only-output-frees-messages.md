# `recv` freed messages if its output was not open for writing

## How it showed

An outside trial of the fix for a closed output found it.

## Cause

Rust's `Stdout` reports `EBADF` as success.

## Fix

`recv` writes to the descriptor as to a file.

## Test

`a_fabric_of_clients_alone_keeps_what_nobody_saw_and_exports_its_messages`.
