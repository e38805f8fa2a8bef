# `--until` did not count the legs of relays

## How it showed

An outside trial of the packet engine found it. An all-to-all of 1,632 messages had a total of 1,056 to 1,440, depending on the stop time.

## Cause

Unsent messages were replaced by a count before the recorder added their later legs.

## Fix

The count includes those legs.

## Test

`stopped_runs::the_legs_of_relays_are_counted` in the command's tests.
