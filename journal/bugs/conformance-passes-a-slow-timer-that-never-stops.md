# `conformance` passed a slow timer that never stopped

## How it showed

An outside trial of the clients found it. A law whose `on_timer` always set the timer 1 s ahead passed. With 50 ms the command ran for minutes.

## Cause

The check failed a law only after 100,000 ticks in one gap. The longest gap is an hour, so every period over 36 ms passed.

## Fix

A timer that is still set after the idle hour fails the check. The first such hour ends it, so a period of 50 ms fails soon too.

## Test

`conformance_fails_a_slow_timer_that_never_stops_and_gives_no_round_trip_of_zero` in `crates/cli/tests/cli/plugins.rs`. A slow timer that does stop still passes.
