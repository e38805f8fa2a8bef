# Lags, and the senders at the receiver's leaf

In case 860269, four reads of 12 × 64 KiB go to one client under HPCC. The slowest took 174 µs with packets, and 69 µs in the fluid model.

## Cause

Three of the senders share the client's leaf. With packets they are 4 µs ahead of the others, so their first messages end after 27 µs, when the queue is deepest. They are left with a sixth of their rate, and the others
with half. Each read that follows soon cuts them again. In the fluid model, bytes crossed a whole route in the step in which they were sent. So all twelve messages ended together, and nobody was cut more than the rest.

## Options

A delay line in front of each queue would be exact, but every QP would then have bytes to visit in every step. It was not built. A *lag* costs nothing once a message has begun: a message from further away
waits in its NIC for the time that it would spend between switches, and that time is taken off its latency. Messages that wait for one NIC together take the least of their lags, or else that NIC could seem faster than it is.

The cells are the longest time from posting to ACK, in µs.

| Seed | 860269 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Packets | 178 | 280 | 172 | 173 | 140 | 140 | 143 | 149 | 150 | 154 |
| Steps of 5 µs | 76 | 180 | 103 | 77 | 75 | 140 | 76 | 78 | 74 | 131 |
| With lags | 105 | 231 | 154 | 135 | 123 | 151 | 118 | 117 | 115 | 125 |
| [Steps of 1 µs](960-steps-under-telemetry.md) | 203 | 182 | 153 | 123 | 113 | 125 | 128 | 150 | 160 | 118 |
| Both, which was chosen | 194 | 267 | 163 | 178 | 115 | 144 | 133 | 166 | 166 | 140 |

## Who gets a lag

The first try gave one to every message outside a collective, under every scheme. These are read tails of the same scenario, in µs, on the seeds 400312 and 1 to 7.

| Scheme | Packets | Without lags | With lags |
|---|---|---|---|
| `powertcp` | 145 173 119 87 87 121 86 91 | 138 167 107 71 72 119 72 73 | 150 171 111 93 89 119 73 90 |
| `swift` | 126 137 100 68 68 115 68 69 | 124 138 97 67 67 113 68 68 | 123 138 93 63 64 109 67 66 |
| `dctcp` | 126 150 100 69 69 115 69 69 | 130 163 99 70 70 114 72 72 | 124 138 98 70 74 113 73 70 |
| `timely` | 236 385 158 68 68 192 68 69 | 145 494 223 72 70 160 72 74 | 182 402 125 70 69 127 67 65 |

Only the schemes that read telemetry gain clearly, and only they have steps that are shorter than a lag. Under DCQCN with long steps, lags also made the slowest reads of one test 23% too slow.
Background messages start at random times, so lags only reshuffled their luck, and two tests of jobs beside them failed. Neither gets lags.

## The hand-over

Once the fluid model had the cuts, a window inherited them, and the sampled figure was 305 µs. With packets, the first ACK after an idle round trip replaces HPCC's average load. To a NIC that has taken
the QP over, that ACK showed a new path and was only remembered, so the load of the last incast stayed in the average. An idle QP is now handed over as one whose path has just changed, which starts the average afresh.

The sampled figure is now 183 µs.
