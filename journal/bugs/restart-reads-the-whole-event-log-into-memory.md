# A restart read the whole event log into memory

Found by a review of what the documents admitted.

## How it showed

A switch that had logged 3 MB of drops took 54 MB to restart. That grows with the log.

## Cause

The node decoded every entry at once, although it needs only the outcomes and the latest time.

## Fix

A node reads its log one page at a time when it starts, resumes its load or shuts down. The same restart takes 26 MB.

## Test

`a_page_is_handed_over_before_the_next_is_read` in the crate `live`.

## Cost

None.
