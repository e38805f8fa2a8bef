# Turns of grants, and unasked credit

## A broadcast under `credit`

In case 970372, a broadcast goes along a chain of 16 ranks, with eight QPs on each hop. It took 5.0 ms with packets, and 6.9 ms in the fluid model.

With packets, the first eight slices end a grant apart, and the first a whole round earlier still, because its receiver serves it again before the next request arrives. A slice that is early has the next hop
to itself for a while, so each hop multiplies these differences. After four hops the slices go one by one. The fluid model shared credit evenly in each step, so all eight ended together on every hop.

A QP now counts double at its receiver until it has a *lead*. In turns, the first of k QPs is two grants ahead, and the one after j others 1 − j/k grants. A QP does not know k when it asks, so it takes 2/(j + 1) grants.
The senders of an incast all have the same lead, so they stay even. A QP also counts only for the part of its first step in which it asks. The cells are the collective's time in ms.

| `nic.qps` | 1 | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| Packets | 2.93 | 3.55 | 5.02 | 7.22 |
| Even shares | 3.09 | 4.37 | 6.91 | 12.06 |
| Leads of up to a grant, spread by the QPs' ids | 3.09 | 4.32 | 6.02 | 9.33 |
| Leads by the order of asking | 3.09 | 4.26 | 5.67 | 8.50 |
| And parts of steps, which was chosen | 3.09 | 4.12 | 5.43 | 8.26 |

Leads by ids work against the order that the last hop has made. Under `pfc-only` the same broadcast is 7% too slow. That is probably because the first differences are smaller than with packets.

## A ring under RCCC

In case 971273, a small ring on cables of 5 µs took 0.85 ms with packets, and 1.50 ms in the fluid model. Its QPs always have a slice that is not acknowledged, so they never speculate again.
Once their first credit was spent, each slice waited a round trip for a grant. With packets, a receiver refills their credit unasked.

A receiver now shares what the askers leave of its link among the QPs that send to it, up to the most that each may hold. The ring takes 0.80 ms.
