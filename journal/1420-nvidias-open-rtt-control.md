# 1420: NVIDIA's open RTT control, and not a guess at ZTR-RTT

## The problem

The manual offered DCQCN as what NVIDIA's NICs run. NVIDIA's overview of ZTR-RTT 1.0 calls that its default, and the Spectrum-X profile RA2.2 of `Mellanox/nic-configuration-operator` sets DCQCN to false.

## The options

| Option | Outcome |
|---|---|
| The production law | Two searches found its parameters and no formula. Its additive step is 96 in units that we take for 2⁻²⁰ of the line rate, against the example's 52,428 |
| A law that resembles it | Not built. A buyer would read its results as Spectrum-X's |
| A plug-in of the example | It needs no code of ours, but no verdict could call it on sale, and `--scheme` would need a file |
| A built-in scheme with the example's law | Chosen |

## What the source showed

Reading `rtt_template.c` corrected our summary of it in three places. A round trip that is the shortest so far counts whole as delay, so on a path longer than 13 µs each new minimum cuts the rate.
A loss is remembered until a round trip reaches 150 µs, however much later. The minimum is forgotten when the low eight bits of the clock are zero, and returns to 200 µs and not to infinity.

## The design

The example looks for an overdue probe at every transmission. The scheme uses its timer for that, and so can ignore transmissions while a probe is under way. The probe still follows the first packet after the deadline.
Plug-ins already had probes in both engines, so the trait gained only `take_rtt_request` and `on_rtt`.

The hand-over from the fluid model lost a probe that was under way, and the QP would have kept its rate for the 300 µs of its timeout. The fluid model now answers that probe at the hand-over. This applies to plug-ins too.

The drawn scenarios of `validate fluid` leave the scheme out, because a fourteenth choice would change the scenario of every stored seed. So the widths of intervals were not fitted on it.

## Figures

On Kestrel's seeds 1 to 3 the slowest read takes 5.48 ms under both it and `dcqcn`. The slowest job has 6.46, 5.94 and 6.70 GB/s, against 5.72, 4.54 and 5.81. There are 12,900, 12,500 and 12,700 pause frames, against 11,900, 12,100 and 12,300.

On one seed of `incast`, `starter`, `victim`, `collectives` and `rails`, the fluid model's last delivery was 0.95 to 1.03 times that of packets. All of 27 figures were within their intervals, of which 12 had no upper end.
The worst was the deepest queue of `victim`, at 5.7 times.
