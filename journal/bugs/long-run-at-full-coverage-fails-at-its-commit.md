# A long run at full coverage failed at its commit

## How it showed

An outside check of the queue found it at commit 265ee6e6. A run of 514 spans was simulated to its end, and then refused: "there are 620155 bytes in a summary". `save` refused it too.

## Cause

A record that was too large lost five named fields to the file of figures. The windows and seams were not among them.

## Fix

The rule is inverted. Such a record keeps a named outline of the summary, in which nothing grows with the run, and all else is in the file. A new field is therefore safe. Earlier records have the outline too, so they are read in the same way.

## Test

`nothing_that_grows_with_a_run_is_in_its_record` in `run/tests.rs`, with the older `a_run_with_more_figures_than_the_ledger_takes_gives_them_all`. The script's run has the digest of one machine.

## Cost

If every copy of such a file is lost, the run's page shows less of it.
