# Turns at a NIC in the fluid engine

## The problem

We expected a few QPs on each NIC. On `hall-16k`, trees and all-to-alls keep dozens busy on one port, so each sent about a packet in a step. A step for every QP would cost nearly as much as packets.

## Turns

Only a few QPs of a port send in a step, and each sends for all the steps until its next turn. A QP that waits is not touched. The price is bursts that real NICs do not make.
The tables give the error in a collective's end against packets, with steps of 4 or 5 µs.

| QPs in a step | All-to-all, DCQCN | All-to-all, NSCC | Rings on rails, DCQCN |
|---|--:|--:|--:|
| All | −0.6% | −4.9% | +0.3% |
| 4 | +0.7% | −3.9% | +0.3% |
| 2 | +1.2% | −2.1% | −0.2% |
| 1 | +1.4% | −3.5% | 0.0% |

With one QP in a step, colliding rings were paused twice as long as with packets. So a port has one QP in a step while it meets no queue, and two after it has. Rings on rails need 577,000 visits of QPs with one, and 1,484,000 with four.

HPCC sees every burst in its telemetry. We therefore take half a round of turns off the queue that it is shown.

| QPs in a step | Part of a round taken off | All-to-all | Rings on rails | Job with a checkpoint |
|---|--:|--:|--:|--:|
| All | | −8.9% | −0.8% | +1.0% |
| 4 | 0 | +19.9% | −0.9% | +0.3% |
| 4 | ¼ | +20.7% | | +0.9% |
| **4** | **½** | −2.1% | −0.9% | +1.7% |
| 2 | ½ | −10.5% | +8.7% | +3.7% |
| 1, and 4 after a queue | ½ | +13.3% | +13.0% | +5.5% |

The jump between ¼ and ½ shows that this is a fit and not a law. HPCC keeps four QPs in a step, so its runs cost the most.

Spreading a burst's CNPs over its whole round made the mean error of six DCQCN loads 5.9% in place of 5.3%, and was removed.

## Channels that lock together

A ring's channels drift apart with packets, so that one sends while another waits for its next slice. With turns, the last few bytes of each message waited for the next round. All channels then ended together, and the link idled.

| Rule | Sprayed rings, 400G | Other sprayed rings, 400G | The same, 100G | Ring on a star | Small ring |
|---|--:|--:|--:|--:|--:|
| Plain turns | +15.1% | +7.3% | +2.4% | +2.2% | −0.2% |
| No turns | +6.9% | +7.6% | −5.1% | | |
| A new QP joins at a random place | +16.2% | +11.8% | +1.7% | +10.0% | |
| One QP after the other within a step | −2.4% | −0.8% | −4.2% | −3.1% | +5.2% |
| A QP keeps its turn for its last 16 packets | −1.3% | +3.0% | −11.1% | −2.2% | −0.2% |
| **...for the last third of a step** | −2.9% | +2.1% | +0.7% | −3.9% | −0.3% |
| ...for the last eighth of a step | +4.8% | +3.2% | +1.3% | −3.7% | −0.3% |
