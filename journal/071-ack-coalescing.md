# ACK coalescing: each scheme has its own interval, and the sender asks before it would wait

## The problem

Our receivers acknowledged every packet, and real ones do not. We found these intervals:

| NIC | Interval | What we saw |
|---|---|---|
| ConnectX | 256 packets | Linux's mlx4 and mlx5 drivers set each QP's `log_ack_req_freq` to 8. We infer its meaning from its name, and from NVSHMEM, which sets 0 for "every packet" |
| Soft-RoCE | About 64 packets, and a message's last | Its source |
| uet-htsim | 16 KiB, a marked packet, or on request | Its source |

We found no packet capture, so we do not know whether a ConnectX volunteers more ACKs than it is asked for.

## One interval cannot serve all schemes

The setting takes packets or bytes, because RoCE counts the first and Ultra Ethernet the second. Only a message's last packet is short, and that one is always
acknowledged, so bytes are turned into packets once, before the run.

We ran every scheme with several intervals, on 64 hosts in two tiers at 100 Gb/s, with 1 µs links, 800 ns in a switch and 630 ns each way in a NIC. The load was a
32-to-1 read of 1 MiB each, and later a lone message of 10 MB. These are means of three seeds.

| Scheme | Lone message's slowdown: 1 packet | 4 | 16 | 256 | Read (ms): 1 packet | 4 | 16 | 256 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `dcqcn`, `pfc-only` | 1.00 | 1.00 | 1.00 | 1.00 | 2.75 | 2.75 | 2.75 | 2.75 |
| `dcqcn-paper` | 1.00 | 1.00 | 1.00 | 1.00 | 4.76 | 4.76 | 4.76 | 4.76 |
| `rccc` | 1.01 | 1.01 | 1.01 | 1.01 | 2.75 | 2.75 | 2.75 | 2.75 |
| `credit` | 1.03 | 1.03 | 1.03 | 1.03 | 2.79 | 2.79 | 2.79 | 2.79 |
| `nscc` | 1.00 | 1.00 | 1.00 | 1.00 | 2.76 | 2.77 | 2.76 | 2.76 |
| `dctcp` | 1.00 | 1.00 | 1.03 | 1.04 | 2.76 | 2.78 | 2.78 | 2.78 |
| `timely` | 1.00 | 1.00 | 1.00 | 1.00 | 5.75 | 5.75 | 2.75 | 2.75 |
| `swift` | 1.00 | 1.01 | 1.18 | 1.18 | 2.79 | 2.76 | 2.76 | 2.76 |
| `dcqcn-window` | 1.00 | 1.06 | 1.23 | 1.23 | 2.90 | 2.83 | 2.79 | 2.79 |
| `hpcc` | 1.06 | 1.08 | 1.24 | 1.24 | 3.12 | 3.26 | 3.25 | 3.25 |
| `hpcc-pint` | 1.05 | 1.07 | 1.23 | 1.23 | 3.17 | 3.32 | 3.32 | 3.32 |
| `powertcp` | 1.06 | 1.07 | 1.23 | 1.23 | 2.91 | 2.96 | 2.98 | 2.98 |

Schemes that do not read ACKs do not change. A scheme whose window is one round trip loses what the held-back ACKs cover, up to 23%. TIMELY's read looks better
with 16 packets, but only because it gets too few samples to slow down: its time paused rises from 28% to 59%, which is that of `pfc-only`.

So a default of 256 for all would have handicapped half the schemes with an interval that no NIC running them would use. Instead each scheme states its interval in
`Needs`, as it states its ECN thresholds, and `"auto"` uses that. A scheme that states nothing gets an ACK for every packet, which is safe for a new one. A number
overrides all of them, so that the table above can be made. With `"auto"`, no figure in it moved by more than 0.3% from that of one packet.

## Who makes sure that an ACK comes

A receiver that holds an ACK back can leave a sender waiting for ever. TCP solves that with a timer at the receiver. We did not build one, because neither RoCE
nor uet-htsim has it, so we would have had to invent its length, and every sample of the round trip would need a correction for the wait. Instead the sender sets
AckReq whenever it is about to stop, and its RTO and tail loss probe run only while an ACK is owed. Three further rules were needed.

- **A window can shrink after a packet that did not ask.** uet-htsim then stalls until its timeout. Our sender may send one more packet, which asks.
  Without this rule the read above, under `nscc` with 4 packets, did not end at all, because our RTO does not run while no ACK is owed.
- **With an interval above the window, only the packet that fills the window would ask**, so the sender would stop for a round trip after each window. It therefore
  asks once in each quarter of its window, but for this reason never more often than once in four packets, which leaves uet-htsim's interval as it is.
  Without this rule the lone message took 1.36 ms instead of 0.83, under `nscc` with 256 packets.
- **Under spraying, a packet that was overtaken can arrive without causing an ACK.** RACK's timer would then call it lost. So a packet now counts as lost only when
  one that was sent a whole reorder window later has been acknowledged. Without this rule, a message of 977 packets over two paths that differ by 5 µs had 17 packets resent
  in vain with an interval of 64, and 26 with 256. With it, none were.

A marked ACK also covers the unmarked packets before it. It says how many, so that DCTCP counts only the marked one. NSCC counts them all as marked, as uet-htsim does.

## What it costs when it is off

We counted instructions with Cachegrind, in release builds just before and after the change, on the load above with 32 MiB from each server and no latencies. The first
version added 1.7% under `dcqcn` and 1.6% under `hpcc`. Asking whether an ACK is deferred only when the window is full, and turning a packet into its ACK field by field,
brought that to 1.1% and 0.9%. We had aimed for 0.6%. We did not measure the pinned benchmark itself.

## What we got wrong

The first version passed its own tests, but three faults came to light when `"auto"` became the default.

- Pauses can make packets that have already left arrive so slowly that the RTO expires between two ACKs. A receiver now answers any packet that arrives long after its last ACK.
- A crash made a QP forget that it was owed an ACK, which gave its messages more time before they failed.
- Under selective repeat, an interval of 256 packets caused needless retransmissions. `"auto"` now uses that interval only with go-back-N, which is what the NICs that it comes from do.

[The campaign of combinations](../audit/campaigns.md) found two more. Both were older than coalescing, and needed `nic.timeout_action = "probe"`, which no
campaign had drawn together with flowlets or spraying.

- The NAK of a probe that may have overtaken data moved `snd_una` but not the scoreboard, which broke an invariant.
- Such a NAK counts as a loss only after four round trips without progress, and answered keepalives counted as progress. Where keepalives came more often than that, a
  lost packet was neither resent nor given up, and the run never ended.
