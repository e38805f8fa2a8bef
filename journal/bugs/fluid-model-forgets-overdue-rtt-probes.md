# The fluid model dropped an RTT probe while another was under way

## How it showed

In an incast of eight times 16 MB under `doca-rtt`, the fluid engine had 64% of the time paused, and packets had 22%. The mark was `unsure`.

## Cause

A fluid QP had room for one answer. Behind a queue of over 300 µs the scheme times out and sends further probes, and a NIC acts on every answer. The fluid senders thus slowed down too seldom.

## Fix

A fluid QP keeps a queue of answers. Its ports are now paused for 20.8 ms in all, against 19.7 ms with packets.

## Test

`agreement::overdue_rtt_probes_end_the_pauses_of_an_incast_as_they_do_with_packets` in the tests of the fluid engine.

## Cost

Estimates change for plug-ins that have several probes under way.
