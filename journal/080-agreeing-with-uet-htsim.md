# Agreeing with uet-htsim on fabrics that we have not seen

## The problem

We had uet-htsim's results for eight cases, all with links of 100 Gb/s and 1 µs. A profile could agree on those with a few constants, and be wrong on any other fabric.
Incasts are a weak check too, because any scheme that keeps the last link full ends them at the same time.

So we built uet-htsim and confirmed that it repeats one of those results, to the number of resent packets. We then measured 28 more cases. We worked with 24 of them, and did not look at the other
four until path selection was settled. Their worst time was then 2.7% off. Those four are now shipped. We also compare the number of resent packets, which depends on the scheme even in an incast.

## Settings that follow from the fabric

uet-htsim derives its queue size, ECN thresholds and timeout from the bandwidth-delay product, with rounding to whole packets. A profile was a file of constants.
We could have given those settings a unit such as `0.2bdp`. But the rounding and the timeout's formula are that program's own, and no other user needs them.
The profile therefore has a small function, which fills in what the user has not set. The resolved scenario holds plain values. On the two fabrics that we compared, they equal what uet-htsim prints.

A `.topo` file gives a switch latency for each tier, and the model has one for all switches. The smallest becomes `switch.latency`, and each tier's excess is added to its cables, half to each.
A packet then takes exactly as long as the file says. The cost is that a PFC frame on those cables is slower by the same amount, which the profile never meets.

## REPS is not uet-htsim's default

We began with REPS, because uet-htsim's senders are described as reusing the values that come back unmarked. All 90 times of the eight cases were then within 3.5%, but a 2:1 permutation of our own was 8% too fast.
When uet-htsim was told to use REPS, the same case agreed to 2.3%. Its default is another algorithm, which it calls "mixed", so we added that as `nic.path_selection = "mixed"`.

That made non-blocking permutations 5% too slow. We guessed that the cause was the order in which values take turns, which uet-htsim reshuffles, and reshuffling did not help them. The cause was a bug of ours.
A receiver took every gap for a loss, and acknowledged at once, unless *switches* sprayed packets. So it sent three times as many ACKs as uet-htsim, and each ACK recycles a value.
REPS had agreed partly because of that bug. These are the figures after the fix:

| Mean and worst difference | `mixed` | `reps` |
|---|--:|--:|
| The eight cases, 90 times | 0.2% and 1.8% | 0.9% and 14.5% |
| Eleven cases of our own, 66 times | 0.8% and 8.4% | 1.3% and 8.5% |
| Ten harder cases, 60 times | 0.9% and 7.0% | 1.0% and 6.6% |

The profile used REPS in the commit "scenario: the uet-htsim profile, whose queues, ECN thresholds and timeout follow from the fabric's BDP" (b90223b), and
`--set nic.path_selection=reps` still shows the difference.

## NSCC and trims

NSCC's target delay falls to three quarters of the base round trip where switches trim. Each trim takes its packet off the window, counts as one round trip of delay, and calls for a quick adaptation.
After that adaptation NSCC ignores marks on the bytes in flight. Our `nscc` counted everything unacknowledged as in flight, which is far too much when trimming has left holes. It now uses the scoreboard's
count where switches trim, and keeps the old count elsewhere so that earlier digests repeat.

uet-htsim's recorded incast of 127 × 2 MB had not reproduced on a lossless fabric: its first flow ends at 10,788 µs, and ours ended at 17,052 µs. Under the profile ours ends at 11,039 µs.

## What still differs

- In an all-to-all of 128 hosts under `nscc`, our p99 is 10.3% lower and our last finish 11.0% earlier. uet-htsim resends 26,416 packets and we resend 3,572, because its delayed ACKs outlast its timeout.
  With an ACK for every packet on both sides, the times agree to 1.6%. Reproducing this needs a timer for each packet and a NIC that lets it expire needlessly, which we did not build.
  The last finish of a 32-host all-to-all is 8% early, and there too the gap closes when uet-htsim acknowledges every packet.
- The mean of a 120 × 20 kB incast under `rccc` is 7% low, although the same number of packets is resent. We tried overdue requests, a turn for each trimmed packet and repeated queueing, and none explains it.
- uet-htsim computes its round trip as if all links had the hosts' speed, and we use each link's own. We compared no fabric of mixed speeds.

## The cases that are not shipped, in short

We also compared 24 cases that are not shipped, with short and long cables, oversubscription up to 8:1, incasts of up to 1,000 senders, and all-to-alls. Apart from the all-to-all above, every time was within 10%.
The largest unexplained difference is an incast of 120 × 20 kB under `rccc`, whose mean is 7% lower than uet-htsim's.
