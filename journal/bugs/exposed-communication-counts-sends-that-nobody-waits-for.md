# Exposed communication counted sends that nobody waited for

## How it showed

An outside trial of the packet engine found it. A pipeline under the ideal schedule had 1,386,303 ns, where the definition gives 1,044,041.

## Cause

An operation's span was cut only if the last rank began before it ended.

## Fix

`span_at_work` cuts every span at the last rank's start. Full and condensed runs both use it.

## Test

`todays_jobs::a_send_that_ends_before_its_receive_begins_is_not_exposed_communication` in the command's tests.

## Cost

A stored condensed run holds the old totals, and should be run again.

The outside campaign's own formula counts such a send in full, as the bug did, so it reports `metric.exposed_communication` for these jobs.
