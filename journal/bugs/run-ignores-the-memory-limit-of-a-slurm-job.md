# `run` ignored the memory limit of a Slurm job

## How it showed

A reading of the sources of sysinfo found it, and a mock cgroup showed it.

## Cause

The check read the root cgroup.

## Fix

It reads the process's own, with those above it.

## Test

`a_run_is_refused_by_the_limit_of_its_own_cgroup`.
