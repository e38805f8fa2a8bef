# `save` stored a broken bundle if a file grew meanwhile

## How it showed

An outside trial of the operator's tools found it. A user's program was writing a file in the run's folder. The result was confirmed, and could never be fetched.

## Cause

The tar header had the file's first length, and the whole file was copied.

## Fix

Exactly that many bytes are packed. A file that has become shorter is an error.

## Test

`a_file_that_grows_is_packed_as_it_was_and_one_that_shrinks_is_refused`.

## Cost

None.
