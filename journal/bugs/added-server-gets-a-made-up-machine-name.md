# An added server got a made-up name for its machine

An outside trial of the operator's tools found it.

## How it showed

Three servers said that they were on `host-a`. After a fourth was added there, results were called saved although every copy was on that machine.

## Cause

`add-server` replaced any `machine` with the new server's own name, which is right only for `--as-separate-machines`.

## Fix

It does that only if every other server's machine is named for that server. If the files or the running servers have other names, it writes `unknown` and tells the operator. Such a server never counts as a second machine.

## Test

In `crates/cli/tests/cli/cluster/resizing/placement.rs`: `an_added_server_is_no_second_machine_until_the_operator_says_so`.

## Cost

An operator who names machines has one line to edit.
