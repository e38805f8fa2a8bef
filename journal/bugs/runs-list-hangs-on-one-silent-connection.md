# `runs list` hung on one silent connection, although every server was healthy

## How it showed

An outside trial of the fixes to the cluster's queue had a relay stop passing on one answer, and keep its connection open. The command had not ended after 120 s.

## Cause

[An earlier fix](large-records-never-cross-a-slow-link.md) gave `runs/list` and `runs/read` an hour, as downloads already had. Health checks use another connection, and so noticed nothing.

## Fix

Any answer or download that has begun is asked for again once it has made no progress for 12 s. Before an answer begins, a slow server looks the same as a silent connection. So `runs/list` and `runs/read` are sent again after 12 s, and then after pauses that double, and the first answer to any try is taken.

## Test

`what_a_silent_connection_should_have_carried_is_asked_for_again`.

## Cost

A server that needs over 12 s to gather records gathers them more than once. A download that stands still for 12 s begins again.
