# `config export` hung on a pipe in its folder

## How it showed

An outside trial of bad input and limits found it. The pipe had the name of a file of another format.

## Cause

The search for stale files opened whatever it found. `init` did the same.

## Fix

Both use `read_plain`, which opens only plain files.

## Test

`a_stray_pipe_holds_no_command_up`.
