# A SONiC watchdog with the action `forward` was imported as none

## How it showed

With `forward` and a detection time of 200 ms, a storm of 900 ms paused its port for all that time.

## Cause

`watchdog.action` had no such choice, so the import wrote `off`.

## Fix

The model, the import and the export have the action ([1443](../1443-a-storm-of-one-priority-and-the-action-forward.md)).

## Test

`odd_hosts::the_watchdog_that_forwards_sends_to_a_storming_host_and_obeys_it_again_afterwards` in the tests of the command, and
`named_switches::a_watchdog_that_forwards_is_imported_and_exported`.

## Cost

None.
