# Stores that ran out of inodes could delete nothing

## How it showed

An outside trial of the operator's tools found it. Small results used up every inode, and a deletion needs one for its record.

## Cause

A store kept only bytes in reserve.

## Fix

It keeps 20,000 inodes too, or a tenth of them, and warns at twice that. While a store is full, runs are deleted 16 at a time, and their files are freed in between.

## Test

`a_store_that_has_used_up_its_inodes_says_so_and_can_delete_a_whole_sweep`.

## Cost

Deleting is slower while a disk is full.
