# Deleting a sweep exited with 2 if one answer was lost

## How it showed

An outside trial of the operator's tools found it. The answer to `sweeps/forget` was lost. The command tried again, and said that there was no such sweep.

## Cause

A server answered 404 for a sweep that had been forgotten.

## Fix

Forgetting a forgotten sweep succeeds. As for a run, 404 now waits until every store has answered.

## Test

`a_deletion_succeeds_although_its_server_dies_before_or_after_any_step`.

## Cost

While a server is away, forgetting an unknown sweep gets 503.
