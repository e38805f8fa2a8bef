# PowerTCP: the first ACK, and a record that its authors never initialise

## The problem

On `fat320-hadoop-50-incast`, the p99 of flows of up to 10,000 B was 219 µs under our `powertcp`, and 119 µs in its authors' simulator.
We had written the scheme from that simulator's equations, and had never run the two on the same input.
[The scheme's page](../docs/schemes/powertcp.md#against-the-authors-simulator) has the command and all the cases.

## What differed

Reading their source gave two candidates. We shared HPCC's code, which only stores the first ACK, whereas they act on it. And we derive the
arrival rate from bytes sent and the queue, whereas their switches stamp bytes received. We tried each, on seed 1. Times are in µs.

| Variant | p99 of short flows | Mean | `incast-16` mean | `single-flow` last finish |
|---|---|---|---|---|
| Their simulator | 118.7 | 84.8 | 1,396.1 | 2,119.65 |
| Ours as it was | 218.5 | 76.3 | 1,440.3 | 2,120.26 |
| Switches stamp bytes received | 218.5 | 76.3 | 1,412.6 | 2,120.31 |
| The first ACK is compared with a record of zeros, with their counters' widths | 139.8 | 76.0 | 1,396.1 | 2,119.69 |
| **The first ACK counts the arrival rate as its floor** | 139.8 | 76.0 | 1,396.1 | 2,119.69 |
| The first ACK counts the arrival rate as the link's rate | 129.4 | 75.9 | 1,391.9 | 2,120.50 |
| The floor, and switches stamp bytes received | 140.8 | 76.0 | 1,384.2 | 2,119.65 |

So the cause was ours, and it was the first ACK. Acting on it sets the smoothed power from the queue at once, and moves the reference window a round trip
sooner. Against a record of zeros the arrival rate is under the floor in these cases, so the floor gives the same results without depending
on the time of day. Counting the link's rate instead comes nearer on this one figure, but it is not what they do, so choosing it would have been fitting.
Stamping bytes received gains nothing, and would need a second kind of telemetry. The variants were temporary switches, and were not committed.

## The mean was theirs

The mean was still 10% short on both fat trees, and right on every star. We first suspected how ns-3 rounds transmission times at 400 Gb/s. Slowing those
links to 396 Gb/s gave 76.1, and exact times gave 76.2, so that guess was wrong.

Their queue pair's constructor does not initialise the record that the first ACK is compared with. In a long run that memory has been used before.
We built their simulator, and ran it with and without one added line that zeroes the record.

| | Their simulator, our build | With the record zeroed | Ours |
|---|---|---|---|
| `fat320-hadoop-50-incast`, mean | 84.8 | 75.9 | 76.0 |
| The same, p99 of short flows | 119.4 | 112.3 | 139.8 |
| `fat320-websearch-30`, mean | 319.9 | 287.6 | 286.2 |
| The same, p50 | 23.9 | 22.7 | 22.1 |
| The same, p99 of short flows | 15.2 | 16.1 | 16.3 |

## What remains

The tail is still 18% over the reference figure, and 25% over the zeroed one. It lies on a cliff: our p98.9 is 74 µs and our p99.1 is 180 µs.
In a sample of the slow flows, waits in the first incast agree to within 2 µs, and in later ones ours are 11 to 58 µs longer, of up to 660 µs.

We did not find the cause. We suspected that their NIC's one timer wakes paced flows late, but with that changed their p99 was 110 µs, so it is not that.
Our `hpcc` is over HPCC's ns-3 on this figure too, with 162.5 against 147.5 µs, so part of the gap probably lies outside the scheme.
The regression test allows 25%. The old behaviour was 84% over.

## What it costs

The digests of `powertcp` change. Its queue and throughput at 16-to-1 do not, and no other scheme is touched.
