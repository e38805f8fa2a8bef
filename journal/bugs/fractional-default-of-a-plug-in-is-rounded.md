# A plug-in's fractional default was rounded silently

## How it showed

An outside trial left it as a lead. A law that declared a size of 0.4 B, or a time of 0.4 ns, read 0.

## Cause

A scenario holds whole numbers of each unit, so the default was rounded to let the resolved scenario repeat the run.

## Fix

The law gets its default as declared. A resolved scenario leaves out a value that it cannot hold, so it is read back as the default.

## Test

`test_a_plug_in_gets_its_fractional_default_in_a_run_and_in_its_repetition` in python/tests/test_package.py.

## Cost

Listings of parameters lack such a default. A stored run names the rounded value, and still repeats with it.
