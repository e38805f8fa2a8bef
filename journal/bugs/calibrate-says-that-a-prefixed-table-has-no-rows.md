# `calibrate` said that a prefixed table had no rows

## How it showed

An outside trial with other people's logs found it. `pdsh` had put a host's name before each line.

## Cause

Only the labels of `srun` and `mpirun` were removed.

## Fix

A label is whatever stands before a header, apart from timestamps and colours. The lines of each label are read apart, so the tests of several hosts may be interleaved.

## Test

`any_launchers_labels_are_removed_and_keep_its_processes_apart`.
