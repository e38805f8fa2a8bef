# A restored folder with a damaged `pulse` was called another fabric's

## How it showed

An outside trial of the clients and connectors found it. A leaf got back its folder of 95afe40e, in which that file was empty.

## Cause

Only `pulse` told a folder's format, so the earlier `marks` were read as a fabric's id.

## Fix

Without it, the count of numbers in `marks` tells the format.

## Test

`a_leafs_folder_from_before_the_upgrade_is_known_without_its_status`.
