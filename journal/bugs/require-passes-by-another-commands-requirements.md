# `--require` passed by another command's requirements

## How it showed

An outside trial of verdicts and advice found it. A gate on 100 µs exited with 0 after a second command with a limit of 1 s had used the same folder.

## Cause

A command answered with the folder's report, which goes by the requirements of the latest run.

## Fix

What a command prints or returns goes by its own requirements. The stored report still goes by the latest run's, so that a slow command cannot replace a later
verdict.

## Test

`a_gate_judges_by_its_own_requirements_after_a_later_command_with_looser_ones`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

The runs of a folder with different requirements are measured twice.
