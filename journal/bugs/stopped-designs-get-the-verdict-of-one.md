# A folder of designs got the report of another command

## How it showed

A review suspected it. After a comparison of designs was killed, `run DIR --resume` and `report DIR` wrote a verdict on only one design, and the command for all was then refused. A sweep replaced the page of finished designs, and left their `designs.json`.

## Cause

Only `designs.json` showed what the folder was for. It is written last, and sweeps and searches did not look for it.

## Fix

The command names its designs in a hidden file before their first run. Comparisons, reports, sweeps and searches refuse such a folder.

## Test

`no_other_command_writes_a_report_among_designs_that_have_no_verdict_yet`.

## Cost

A sweep needs another `--out` than the designs have. Designs that have no verdict yet are not recognised in the folder of an earlier release, or in a copy without hidden files.
