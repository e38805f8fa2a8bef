# An old image of the first server counted without catching up

## How it showed

An outside trial of the operator's tools found it. A cluster had grown from one server to three. The first came back with its old folder and file, and made a majority with one that had been paused. They listed a deleted run, and not a saved one.

## Cause

The image had caught up under its list of one, and stayed so under the later list.

## Fix

A server catches up again if the servers with which it last caught up or voted are no majority of the list that it takes up.

## Test

`an_old_image_that_has_caught_up_alone_does_so_again_under_the_later_list`.

## Cost

A server that was paused through several changes catches up again, as after a restart.
