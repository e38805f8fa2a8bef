# Two saves of one run at once lost saved reruns

## How it showed

An outside trial of the servers saved two copies of a run folder at the same time. One had two reruns, and the other only the first. Both commands exited with 0, and in some tries the fetched run had one rerun.

## Cause

A save merged the reruns, copied the files, and then replaced whatever records the run had by then. Saves that did not know of each other left two records, of which a fetch and the next save read only one.

## Fix

A run's reruns are those of all its records that count. A fetch and a save both merge them, and a save begins again if those records change before it makes its own. Uploads and merged files that no record names are released, so that the stores remove them.
[Journal 704](../704-simultaneous-saves-and-an-empty-first-server.md) has the other options.

## Test

`saves_of_one_run_at_the_same_time_keep_the_reruns_of_all`.

## Cost

Until the run is next saved, a fetch after such saves stores a merged file. It therefore needs room in the stores, and a holder of each save's file. No format has changed.
