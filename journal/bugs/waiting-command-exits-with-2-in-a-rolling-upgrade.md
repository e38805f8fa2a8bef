# A waiting command exited with 2 in a rolling upgrade

## How it showed

An outside trial of the operator's tools found it. The sweep went on, but the command gave the code for bad input.

## Cause

It took the refusal of its protocol for a fault of its request.

## Fix

Once the sweep is accepted, any difference of builds gives 3 and names `sweeps attach`. A command of c35146c9 cannot be changed, so the changelog says what it does.

## Test

`remote::tests::another_protocol_is_no_bad_input_to_a_command_that_waits`. Showing it on real processes would need a later protocol.
