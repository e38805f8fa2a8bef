# The load of a port under PINT

Case 860597 is like [that of the lags](970-lags.md), under HPCC-PINT and with more reads. The slowest took 900 µs with packets, and 112 µs in the fluid model.

Repeated cuts take the two senders at the client's leaf to 1 Gb/s. Five additive steps then take longer than the time between two reads, and each read starts the count again. So they never recover.
Lags and short steps did not get that far, because the fluid model also kept PINT's moving average in each QP. A switch keeps it in the port. The first packets of an incast therefore show a low load, and
distant senders keep their rates, while a slow sender sees a queue that has just drained.

A port now keeps the average of the steps in which it is served. A QP keeps only that of the utilisation, since links without a queue are not visited. The average lags behind its queue, so it is shown whole.

The cells are the longest time from posting to ACK, in µs.

| Seed | 860597 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Packets | 902 | 214 | 238 | 860 | 150 | 287 | 164 | 241 | 240 | 191 |
| Steps of 5 µs | 116 | 220 | 109 | 96 | 274 | 218 | 187 | 270 | 114 | 114 |
| Steps of 1 µs | 280 | 233 | 146 | 165 | 174 | 448 | 141 | 214 | 166 | 144 |
| And lags | 182 | 174 | 221 | 205 | 539 | 198 | 145 | 205 | 213 | 188 |
| And the port's average | 252 | 212 | 377 | 287 | 166 | 336 | 153 | 201 | 423 | 191 |
| Shown whole, which was chosen | 957 | 207 | 495 | 278 | 208 | 299 | 195 | 223 | 496 | 361 |

The trap has a threshold, so the match on the first seed is partly luck. Seeds 2, 3 and 8 are still off by more than a factor of two, in both directions. Within a step of 1 µs, twelve senders bring 12 µs of queue,
and the fluid model does not know their order. Only packets from the first read on can decide such a tail.

Long loads change little. The all-to-all is up to 4% too slow with short steps, and better with long ones. These are the ends of three seeds in µs, on 32 hosts.

| | Packets | Before, steps of 5 µs | After | Before, steps of 10 µs | After |
|---|---|---|---|---|---|
| A spread ring | 45,431 42,563 50,499 | 44,958 41,169 47,599 | 44,287 42,380 48,206 | 44,132 42,994 47,585 | 44,436 43,929 47,718 |
| An all-to-all | 7,349 7,764 7,704 | 7,321 7,721 7,677 | 7,521 7,929 7,995 | 6,872 7,424 7,115 | 7,301 7,870 7,501 |
