# A sampled run surely failed a share of time paused that packets meet

## How it showed

A ring and background traffic shared the uplinks of a leaf under DCQCN. Three packet runs gave the worst message a share of 11% to 15%. The sampled run gave 24% to 36%, and surely failed 20%.
On 4 of 40 seeds the lower end was above all three packet runs, and on 2 more it was above some of them.

## Cause

A window that held the worst operation set the lower end. But a window inherits the fluid model's rates, and random marks decide those. At 400 µs, one QP of the ring sent at 0.08 Gb/s in the fluid model and at 0.99 Gb/s with packets. Another sent at 2.8 and 0.8 Gb/s.
Both engines then filled the same queue of a spine. With packets it had drained by 1.5 ms, and in the fluid model it still held 258 kB at 1.9 ms. Windows that all end at 1.87 ms show that the inherited state decides the share:

| Start, in µs | 0 | 50 | 100 | 150 | 200 | 250 | 300 | 400 | 500 | 615 | 700 | 800 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Share, in % | 11 | 24 | 20 | 16 | 16 | 4 | 11 | 30 | 29 | 25 | 27 | 18 |

The run had the windows from 400 and 615 µs, and took the larger share. Windows also go to the fluid model's worst pauses, which favours high shares.

## Fix

The lower end is no higher than the share that packets have had from the start of the run, in an exact window or in the load's solo. Nor is it higher than the windows support.
That replaces the allowance for the longest pause, and the cases for collectives and for operations that no window held.

At first a solo sufficed, with the fluid model's figure. That gave 26% or more where packets had 10%: the reads had a share of 46% alone, and far less beside a job on their servers. So windows must agree, by their own shares or by having the fluid model's pauses.
Counting only their own shares held in all 96 runs with a lower end, but gave 21% or more for a sure 79%, which `the_intervals_meet_the_range_of_the_packet_runs` rejects.

## Test

`a_window_that_repeats_the_pauses_of_the_fluid_model_does_not_confirm_them` and `the_pauses_of_a_solo_set_no_lower_end_unless_windows_have_them_too`, in `contradictions` of the tests of `fabric-sampled`.

Each interval with a lower end above zero was compared with three packet runs, 1 ns apart. Of 120, one missed: it began at 6.2%, and packets had 5.6% to 5.9%. The others held all three. The drawn scenarios have reads, a job and often background traffic, under seven schemes. They include the one that refuted the first fix.

| Runs | Count | With a lower end | Estimate over 20% | Surely over 20% |
|---|--:|--:|--:|--:|
| Seeds of this scenario | 40 | 19 | 4 | 0 |
| Drawn scenarios, at 10% coverage | 140 | 53 | 55 | 24 |
| The first of those, at 40% | 89 | 48 | 37 | 23 |

## Cost

Background traffic, flow files, jobs of programs and any load whose solo is too dear surely fail a limit only in a window that begins with the run, even at full coverage. The figure of this scenario is still 30%.
The lower end is no proof, since a solo and a window can both be too high.
