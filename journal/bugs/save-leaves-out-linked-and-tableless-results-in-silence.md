# `save` left out linked results and those without tables in silence

## How it showed

An outside check of the operator's tools found it. Of eight results in four folders it saved two, and exited with 0.

## Cause

The search for runs follows no link, refuses only one that stands for a seed or a scheme, and knows nothing of a sweep's figures.

## Fix

`save` names each link that leads to results or to nothing, and each folder with figures that lack their tables. It saves the rest, and exits with 3.

## Test

`save_names_the_results_behind_links_and_those_without_tables`.

## Cost

It searches the folders that links lead to.
