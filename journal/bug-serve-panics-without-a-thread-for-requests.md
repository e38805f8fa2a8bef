# Open: `serve` panics on each request if it can start no thread for it

## How it showed

Under a limit on tasks that leaves `serve` only its first threads, each request panics and gets no answer. The server stays up.

## Cause

Tokio panics if it cannot start a thread for blocking work.

## Fix

None has been tried.

## Test

`known-issues/engine/serve-panics-without-a-thread-for-requests/repro`, which is expected to fail.

## Cost

None so far.
