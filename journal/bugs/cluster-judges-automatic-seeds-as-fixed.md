# A cluster judged automatic seeds as if their number had been fixed

## How it showed

A review of an earlier fix found it. The pages of a cluster, and `report` on a fetched sweep, had narrower intervals than the command. So they could call a lead sure that the command did not.

## Cause

Only the folders that `run` filled said how their seeds were chosen.

## Fix

A sweep's list of runs says it too. The pages go by that, and `runs fetch --sweep` writes it into each summary. A repeated fetch accepts such a folder.

## Test

`a_clusters_report_and_a_fetched_copy_know_whether_their_seeds_were_automatic`.

## Cost

A round of automatic seeds has another sweep id than the same fixed seeds, although they share their runs. The sweeps of earlier releases, and a fetched sweep whose list is lost, are still judged as fixed.
