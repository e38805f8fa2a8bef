# What is left of the estimates

## A job under HPCC

The fluid model was faster than packets on all 11 seeds of case 400312. The cells are collective times in µs.

| Seed | 400312 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Packets | 431 | 487 | 305 | 358 | 311 | 226 | 398 | 280 | 389 | 373 | 334 |
| Steps of 5 µs, as today | 254 | 429 | 235 | 291 | 240 | 199 | 298 | 202 | 283 | 325 | 327 |
| Steps of 2.5 µs | 270 | 455 | 265 | 308 | 249 | 203 | 344 | 210 | 273 | 317 | 318 |
| Steps of 1 µs | 359 | 506 | 290 | 302 | 303 | 222 | 359 | 233 | 313 | 345 | 354 |
| Steps of 5 µs, with the whole queue in telemetry | 361 | 504 | 316 | 343 | 362 | 201 | 384 | 247 | 316 | 358 | 501 |

Steps of 1 µs bring every seed within 20%. Showing the whole queue makes one seed 50% too slow. So small runs with telemetry should probably take the shortest step, and their solos the same one.
That change was not made. It narrows the intervals of peaks and moves several gaps, so it needs a campaign and `validate fluid` first.

## A false timeout under `credit`

The QP that case 101351 charges has lost one clear-to-send. Its host still awaits slices from that peer, and their clear-to-sends would reveal the loss. `at_end` could leave out such a QP. That was not tested.

## Loosened tests

- `a_part_of_a_collective_does_not_bound_its_time_paused` compares with packets again, on its first scenario.
- `the_rest_of_a_message_that_has_its_credit_leaves_at_line_rate` stays at 15%. The fluid model takes 226 µs and packets 201 µs. Steps of 1 µs give 224 µs, so the step is not the cause.
- `the_intervals_meet_the_range_of_the_packet_runs` is unchanged. Its earlier limit is narrower than [luck in marks](720-luck-in-marks.md).
