# A CSV with a title was taken for another tool's file

## How it showed

An outside trial of the clients and connectors found it. The title "Connections of job 7" made it an htsim matrix.

## Cause

Other formats were tried first, by their first word alone. The first line with two known names was the header.

## Fix

A line with every required column makes a file a CSV, and is its header.

## Test

`no_title_makes_a_csv_another_tools_file`.
