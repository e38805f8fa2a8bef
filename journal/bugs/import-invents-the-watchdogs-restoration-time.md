# The import invented the watchdog's restoration time

Found by an outside check of the import against SONiC's source.

## How it showed

A row without `restoration_time` restored a queue after its detection time, with a comment that this came from `PFC_WD`.

## Cause

That is the default of SONiC's command line, but not of the table. There a missing time is stored as empty, and `pfc_restore.lua` skips such a queue (sonic-swss at 1ae8941ba).

## Fix

The scenario gets 60 s, which is the longest that the model takes, and a note under "Check these". A sender gives up after at most 34 s under the default timers, so no such run sees the queue restored in time.

## Test

`import_watchdog::a_queue_without_a_restoration_time_is_restored_as_late_as_the_model_can` in the tests of `config`.

## Cost

A load that goes on for over 60 s after a storm sees the queue restored, which the switch would not do.
