# Slowdown ignored the NIC's efficiency and reaction time

## How it showed

An outside trial of the packet engine found it. A lone message had a slowdown of 2.21 at `nic.efficiency = 0.45`.

## Cause

The ideal time took the first link at its cable's rate, and left out `nic.reaction`.

## Fix

`Latency::sending_time` gives the time of a frame at each hop, for data and for ACKs, on one port and on several. The ACK's time includes the reaction.

## Test

`slow_links::a_message_that_is_alone_has_its_ideal_time_on_a_slow_nic` in the command's tests.

## Cost

`ideal_ns` and the slowdowns change in runs that set either key. Stored runs keep the old column, and should be run again.
