# A capture of a live record blamed the build

## How it showed

An outside check of the live fabric named it as a lead. After a client had sent, `export RECORD pcap` said that the replay differed, and to use the build that made the run.

## Cause

A capture replays the scenario, which has neither clients nor real faults.

## Fix

If the replay of a live record differs, the command refuses and says that.

## Test

`a_capture_of_a_fabric_with_clients_is_refused_without_blaming_the_build` in `crates/cli/tests/cli/live/record.rs`.

## Cost

The exit code of that case is 2, where it was 3.
