# A later disk expelled the servers of a rescued cluster

## How it showed

An outside trial of the operator's tools found it twice. Two servers went on with `--last-survivor` and saved four results. A later disk then removed them, if they had restarted or if one had begun with an empty folder. The results were denied.

## Cause

Only `--trust-this-disk` was noted as an operator's word for the list.

## Fix

A last survivor notes it too, and so does each server that catches up from one.

## Test

`a_rescued_list_outlasts_a_restart_before_a_later_disk_returns`.

## Cost

None.
