# An earlier look of automatic seeds kept its answer on a cluster's page

## How it showed

The script of [an earlier bug](cluster-gives-each-batch-of-automatic-seeds-a-final-verdict.md) failed again in [an outside check](../1550-the-round-checked-from-outside.md). The command found on 15 seeds that no scheme passes, and so did the newest entry of the Sweeps page.
Below it stood "Choose dcqcn: it alone meets both requirements. That is on seeds 1 to 10." Another entry gave a failure of a later seed, and also said "seeds 1 to 10".

## Cause

The earlier fix left each look's headline in the list. The script had passed only because its failing seed came before any look was sure, and new random numbers for ECN marks moved that seed.
The headline named the seeds that all schemes share, although a mark goes by all of a scheme's own.

## Fix

A look after which `--seeds auto` needs more seeds says so, and gives no answer. A headline names every seed that has a result. The report of such a look is unchanged.

## Test

`a_clusters_last_verdict_on_automatic_seeds_has_all_of_them` now also asks that only the last of three looks has an answer.
