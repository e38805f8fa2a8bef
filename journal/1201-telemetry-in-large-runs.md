# Telemetry in large runs

## The problem

[Journal 966](966-turns-under-telemetry.md) doubled the cost of HPCC. The first 100 ms of `hall-512` gave the scheme 120 million ACKs in 8 million visits, and about half of the whole run went to them and to copies of their headers.

## Fewer ACKs

The cells are for all-to-alls with steps of 10 µs, against one packet run each. Each row has the same 19 jobs.

| Most ACKs in a step | QPs in a step | Mean absolute error | Mean error | CPU |
|---|---|--:|--:|--:|
| 16 | All | 9.6% | −9.6% | 6.4 s |
| 2 | 8 | 10.7% | +4.6% | 6.0 s |
| 4 | 4 | 20.8% | +15.1% | 6.7 s |

With eight QPs, 16, 4 and 2 ACKs differed by noise. A run with shortcuts now has at most 4 in a step, and 2 in a lane's round, all of whose ACKs show the same. That cut the ACKs of those 100 ms to 22 million.
On the nine halls of the corpus's first half under HPCC, the mean errors with 16 and with 4 were 5.1% and 4.7% for the larger jobs' bus bandwidth, 1.8% and 3.2% for the smaller jobs', and 8.7% and 4.0% for read tails. Small runs keep 16.

The ACKs of a step also share one header now. Building and moving one for each had taken 11% of the run after that cut.

## The random queue

The table shows that turns had been hiding an error. Without them every all-to-all was about 10% too fast, and their bursts added 25% to the jobs that had any.
With packets, the traffic of several NICs reaches a link in no order. At 90% load a few packets wait on average, HPCC counts them, and it settles below its target.

So a link that carries joined units shows at least the mean queue of M/D/1, and at most the √(πN/8) packets of N paced flows. Both are textbook values, and nothing was fitted. Their lanes have 16 QPs in a step.

| Model | Mean absolute error of 22 jobs | Mean error |
|---|--:|--:|
| No turns | 7.2% | −6.3% |
| And the random queue | 3.8% | −2.1% |

**A wrong first form.** Each QP worked that queue out for itself, and only those with joined units did. In `hall-19`, a checkpoint that saw no such queue then kept a link at its target, and the all-to-all's QPs were cut in every round trip until they had 1 Gb/s. The job's iteration was 7% too long.
Making the queue independent of the QP's own rate did not help. It is now kept at the link, where all QPs see it, and the iteration is within 0.5%.

## What is left

- An all-to-all inside a leaf is still 8% too fast, and one of 8 ranks 21%, with or without joining.
- Colliding rings are 5% to 26% too fast, much as before.
