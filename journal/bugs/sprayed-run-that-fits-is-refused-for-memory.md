# A sprayed run that fitted was refused for its memory

## How it showed

A review of the admitted limits showed it. A job of 32 packed ranks among 16,384 GPUs took 0.4 GB, and was refused under 2.28 GB.

## Cause

Each of the job's many QPs was taken to reach other hosts and switches.

## Fix

Collectives without faults reach only their own hosts and leaves, and no more upper switches than their packets have hops there. Other loads, and jobs that stay within a pod, are still overestimated.

## Test

`describe::a_sprayed_job_needs_no_memory_for_the_switches_that_it_cannot_reach`.
