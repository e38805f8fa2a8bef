# Keeping the pause bound: link credits

## The problem

Promise 3 says that no port stays paused for longer than a bound. An outside review broke it in three ways, all with the default
lossless watchdog:

- One sender and one slow receiver on a long cable gave a pause of 40 ms against a bound of 10 ms.
- An incast of 190 senders into small buffers gave 2.4 ms against 1 ms, although our documents said that 0.51 ms was enough.
- One sender was paused for 910 ms against 100 ms, and its message between two healthy hosts failed.

There were two causes. A NIC could resume its peer only once its whole headroom had drained, and at 1 Gb/s the headroom of a 400 Gb/s,
50 µs link takes 40 ms. And a switch's timed XON ([010](010-watchdog.md)) only borrowed room; it did nothing to make the port drain.
PFC shares a congested link equally among each switch's ingress ports, so a sender's share shrinks at every hop. A distant leaf therefore
took in two frames from each host in every period, got rid of far fewer, and ran out of pool.

## Why our own campaign missed it

Its 10,000 scenarios were drawn to find deadlocks and mishandled faults. They have at most 12 hosts, no slow receiver, at most two lossless
priorities and no link under 25 Gb/s. So one frame from every host and priority drains in at most 32 µs, and its tightest bound was 50 µs. The
quantity that decides whether a bound can be kept, fan-in over drain rate, was never near its limit. The test did assert that its scenarios were
not too tame, but it counted long pauses, which faults supplied, and not the reason for them.

The new campaign draws that ratio directly. The first version of it was too tame as well: 300 scenarios had no refusal, because the buffers
absorbed every load. Longer loads and smaller buffers cured that.

## The options

| Option | Result |
|---|---|
| Give the watchdog as much memory as it needs | It would keep any bound, by pretending that buffers are infinite. Not built |
| Move the starved port's packets to the escape class | This was the old last resort. It reorders flows, so go-back-N resends them, which is why a tight bound turned a run of 0.5 s into minutes |
| A credit for one frame, and the port's oldest packets go first within that switch | Built. It cures the NIC and the single switch, but the next switch still shares by ports |
| **The same, and a paused queue asks the next node for credit for those packets** | Chosen |

With the last, expedited packets go first at every hop, and each paused port adds one frame of them in each period. So the bound holds if the
slowest drain carries one frame for each waiting port in 0.7 of the bound. A flow has one ingress port at each switch, and a port's packets keep their
order, so nothing is reordered.

These are the first 1,000 scenarios of the campaign, before rings were added to it. The second and fourth rows were temporary edits of one line.

| Watchdog | Scenarios with a pause over the bound |
|---|--:|
| The first version (9a084fb) | 253 |
| Credits without requests to the next node | 38, of which 7 had a bound that we call safe |
| **Two timed XONs, and then credits with requests** | **13, all refused** |
| Credits with requests, and no timed XON | 13, all refused |

The last row shows that timed XONs add nothing to the bound. We kept them because they are plain PFC, need nothing from the peer and move no packet in
its queue, and because with them the pinned benchmark keeps its digests. The price is two mechanisms where one would do.

| The review's case | Before | Now |
|---|---|---|
| Slow receiver, 400 Gb/s and 50 µs, bound 10 ms | 40.4 ms | 7 ms |
| Slow receiver, default link, bound 200 µs | 300 µs | 140 µs |
| 190 senders, bound 1 ms | 2.4 ms | 0.7 ms |
| The starved sender, bound 100 ms | 910 ms, and a failed message | 70 ms, and none |
| The tight bound of 200 µs | Not ended after 150 s | [Refused](052-refusing-a-bound.md) in under a second |

## What it costs

The watchdog has more memory of its own: 17 kB for each host port and lossless priority, and 58 kB for each port between switches. Without
that, a switch whose pool is full of ordinary traffic could give no credit. Hosts must understand three more control frames, which takes the
watchdog further from anything on sale. The verdict now says so whenever it has acted.

## What we got wrong

- **Credits hid deadlocks.** The ports of a cycle kept giving each other credit, so no pause lasted long enough to be probed, and the cycle crept along.
  A ring that the first version finished in 0.21 s took 7.2 s and failed 11 messages. We had made the same mistake with timed XONs in 010. Both campaigns
  passed; an independent test of rings found it. A port on credit now probes by a timer of its own, and the ring takes 0.21 s again. We added rings to the
  campaign, but 1,000 of its scenarios pass even without the cure, so it is that ring's own test which guards it.
- **A credit that lasted exactly one frame was too short.** The tables round times to nanoseconds, so an existing test saw a gap of 334 ns where it asks for 335.
  The credit now lasts a nanosecond longer.
- **Fair service did not stop all failures.** Behind a very slow receiver, packets wait for longer than the retransmission timeout, senders resend them, and
  then wait behind their own duplicates. A sender now takes the ACKs of those duplicates as a sign of life. Restarting its timer on them too would have shortened
  such runs by 6 to 21%, but real NICs do not, so we left that out. In 12 of 10,000 scenarios messages still fail in this way. With `nic.timeout_action = "probe"`
  none of those does. With 2,047 senders and a 2 Gb/s receiver the buffers hold two seconds of data, and about 20 messages reach their limit of one second.
