# `check` called a sound run broken when a read failed

## How it showed

Reads of a finished run's `messages.parquet`, or of its `scenario.toml`, were made to give `EIO`. `check` said "promise 4 (honest status): BROKEN" and exited with 1, although the files were sound.

## Cause

`check` drew the line where a sweep does, which does a run again if it gets an I/O error or may not read it. But neither error says what the file holds.

## Fix

After either error the run is unreadable, with exit code 2. A file that is missing, has changed or is no plain file still breaks the promise.

## Test

`check::a_sound_run_is_not_called_broken_because_a_read_fails`, in the command's tests.

## Cost

A table that a bad disk will never give back is reported as unreadable, and no longer as a broken promise.
