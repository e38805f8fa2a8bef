# `send` did not say why it waited

Found by an outside trial of bad input.

## How it showed

A NIC restarted with its leaf while another host was dead. `send --wait 2` waited, and printed nothing.

## Cause

The NIC answers greetings, so it is rightly not given up. Only `live status` named the node that it waited for.

## Fix

With `--dir`, `send` and `recv` print that reason. They go on waiting.

## Test

`live::ending::a_client_says_whom_its_nic_waits_for_and_carries_on`.

## Cost

None. A client on another machine than its NIC still prints nothing.
