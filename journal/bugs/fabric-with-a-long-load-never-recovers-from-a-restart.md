# After three million messages of load, a fabric never came back from a restart

## How it showed

An outside check of the live fabric found it. A star of 8 hosts ran 3 million messages, and its switch was restarted. 75 s later no link was up.

## Cause

Neighbours that met sent each other every outcome since the fabric began, in one turn of the loop that also sent the heartbeats. The turn outlasted the silence, so they hung up and began again.

## Fix

Neighbours go on from [bookmarks](../1821-bookmarks-for-outcomes.md), and [a long turn takes no link down](../1820-nothing-slow-stops-the-heartbeat.md).

## Test

`a_neighbour_is_sent_only_what_follows_the_last_bookmark_that_both_disks_agree_on` in `crates/live/src/node/outcomes.rs`, `a_load_of_many_blocks_of_outcomes_is_delivered_once_whatever_disks_return` in `crates/cli/tests/cli/live/load.rs`,
and `a_node_whose_turn_outlasts_the_silence_keeps_its_links` in `healthy.rs`. In the bug's script a client's message is delivered 4 s after the restart, on a busy machine.

## Cost

Event logs have a new kind of entry, so the folder's format is 7. A process still reads its whole event log when it starts, and holds every outcome in memory.
