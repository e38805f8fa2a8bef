# 054: Probing before resending, in a live fabric

## The problem

At Kestrel's size a live fabric covers 30 to 50 µs in a second. A real NIC's timeout of 67 ms would make one lost packet cost half an hour,
so the default was 16 round trips, or 220 µs. An outside review sent 256 × 256 KiB to one host. The receiver's queue alone took 350 µs, so senders
went back though nothing was lost, and their copies lengthened the queue. After 426 s none of the 256 had been delivered, and 44,848 packets had been resent.

## Options

A live fabric runs the same model as a measuring run, so the options were first compared in measuring runs of Kestrel's fabric, with the live defaults
(`nic.give_up_after` is 5.7 ms). Each sender has one message of 256 KiB. No packet was dropped in any run. One seed each.

| Packets resent (messages failed) | 256 senders: `hpcc` | `dcqcn` | `pfc-only` | 2,047 senders: `hpcc` | `dcqcn` | `pfc-only` |
|---|---|---|---|---|---|---|
| Resend after 220 µs, as before | 11,698 | 24,483 | 24,380 | not run | not run | not run |
| Resend after 4 ms, the review's workaround | 0 | 0 | 0 | 8,505 (822) | 16,145 (26) | 17,123 (18) |
| **Probe after 220 µs** | 0 | 0 | 0 | 0 | 0 | 0 |

A longer timeout only moves the fan-in at which it fails, and every real loss pays for it. On 64 live hosts at 200 µs a second, a receiver was restarted
in the middle of a 2 MB message, three times each. The message took 3.4 to 3.5 s before this change, 3.5 s with probes, and 21.5 to 21.6 s with a timeout of 4 ms.

A timeout that adapts to the round trip, as TCP's does, was not built. The first packets of an incast are the ones that wait longest, and they leave before there is any sample.

## What was chosen

`nic.timeout_action = "probe"`. At a timeout the sender sends an empty data packet behind its data. The queues keep their order, so when the probe arrives, all that was sent before
it has arrived or is lost, and the receiver says which. That holds however long the queue is. It is the default only in a live fabric, and only if the scenario leaves the
timeout alone. No measuring run changes.

With probes, all twelve schemes resent nothing and failed nothing, with 256 senders and with 2,047.

The layer above had the same fault: it sent a whole message again if its receipt was late. It now sends a small query first.

On the real 2,144 processes, with default settings and Kestrel's own load switched off (development build, 32 cores at a load of 60 to 110, one run each):

| 256 × 256 KiB to one host | Delivered | Wall time | Fabric time | Resent |
|---|---|---|---|---|
| `hpcc` | 256 | 132 s | 6.3 ms | 0 |
| `dcqcn` | 256 | 118 s | 5.6 ms | 0 |

## What was wrong at first

- A frozen switch swallows probes too, so a sender that hears nothing for half of `nic.give_up_after` resends, and tries another path. The first full-size run completed in 139 s, but
  resent 589 packets. We put that down to this rule: a sender behind paused links can go that long without an ACK, and a larger incast would have made its message fail. So a stalled
  sender now also sends a keepalive at the priority of CNPs, which passes the queues, and an answer counts as progress. The resends went away.
- The first regression test passed without the fix. Senders that start together share a FIFO queue evenly, and each gets ACKs all the time. The test now adds senders once the queue is long.

## What it costs

- Where packets are sprayed, a probe can overtake data on another path, so a gap counts only once it has lasted for four of the probe's round trips. That is a guess and no proof.
  Of eight schemes, none resent anything with 256 senders. With 2,047, three resent 3, 7 and 8 of 131,008 packets.
- Keepalives are sent only under the lossless watchdog. Without it they could keep a deadlocked message alive for ever.
- A lost tail takes one more round trip to repair.
