# The next command named a variant that the scenario no longer had

## How it showed

A reviewer of [the fix for earlier runs on other settings](bug-earlier-run-on-other-settings-decides-the-verdict-unannounced.md) found it, and that fix had caused it. A variant was run into a folder and then renamed.
After the next `run` into that folder, the command for more seeds was refused, because it named the old variant.

## Cause

That command put all the verdict's labels beside the latest command's inputs, which need not define them.

## Fix

Of the labels of earlier commands, it takes only those of built-in schemes.

## Test

`the_command_for_more_seeds_leaves_out_an_earlier_variant`.

## Cost

An earlier variant that the scenario still defines is left out too.
