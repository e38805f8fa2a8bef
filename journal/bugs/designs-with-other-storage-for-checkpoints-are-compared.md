# Designs whose checkpoints went to other numbers of hosts got no note

## How it showed

An outside trial of the fixes to verdicts found it. The design with four storage hosts met a limit on the slowest write, and the design with one failed it.

## Cause

Designs were compared by the storage hosts of `[[writes]]`, but not by those of a job.

## Fix

A note gives both numbers. The designs are not refused, since `[storage]` is hardware that a team may buy.

## Test

`designs_whose_checkpoints_go_to_other_numbers_of_hosts_get_a_note`.

## Cost

None.
