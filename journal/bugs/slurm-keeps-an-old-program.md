# Slurm's tasks kept an old program after an upgrade

## How it showed

An outside trial of the operator's tools suspected it from the code. After an upgrade that changed only the protocol or the measuring, `cluster up --slurm` would start the earlier program, which the servers refuse. It was not shown under Slurm.

## Cause

The copy of the program was named for its build alone, and a copy that was there stayed.

## Fix

The copy is named for its checksum.

## Test

`another_program_of_the_same_build_is_not_taken_for_this_one`.

## Cost

`cluster up --slurm` reads the program once more.
