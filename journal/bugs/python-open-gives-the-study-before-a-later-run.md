# Python's `open` gave the study from before a later run

## How it showed

A review of the fixes to the Python package and to plug-ins found it. After `run` in the folder of a sweep or a search, `open` returned the earlier figures with the run's report.

## Cause

A study's table was taken to mean that the study came last. A comparison and a study replace only each other's page.

## Fix

The page says which came last, both for `open` and for `report`. That also works in the folders of earlier releases, and in copies that have lost their times.

## Test

`test_a_folder_opens_as_the_later_of_a_run_and_a_study` in python/tests/test_package.py.
