# 181: Planning a QP's ordinary packets at once

## The problem

After [180](180-cache-lines-of-a-transmission.md), a NIC still spent about 520 instructions to send a packet. It asked twice whether the
QP might send, cut a segment and weighed five reasons to ask for an ACK. For nearly all packets of a RoCE QP, every answer was the same as
for the packet before.

## The options

| Option | Instructions for each packet sent | Built |
|---|--:|---|
| The first code | about 750 | |
| One path, with options compiled out | 520 | Yes |
| A burst: an offset and a time, before which every packet is full, new and asks for no ACK | 320 | Yes, and kept |
| Sending all of a window's packets in one loop, without the port's timer | about 220, estimated | No |

A burst is planned after a packet that took the full path. It ends at the message's last packet, at the scheme's next tick, when an ACK
is overdue, or when anything else happens to the QP. Every such event already ended in `schedule`, so one line there ends the burst.
Builds with debug assertions check, for each packet of a burst, that the full path would also have sent it without asking for an ACK.

The step took Kestrel under DCQCN from 153 to 99 ns for each transmission. It also held the two cures at the end of entry 180, which the
profile puts at 10 of those 54 ns. The model's instructions in NICs and switches fell from 557 to 471 for each transmission.

The last option was not built. Arrivals and sends alternate at a busy host, so the loop would have to handle quiet arrivals ahead of their
time. That would save about 6% of the instructions under DCQCN, and nothing under HPCC.

## What it does not help

A QP with a window, with an ACK for every packet, or that DCQCN has slowed has no bursts. It pays about ten instructions for each packet.
