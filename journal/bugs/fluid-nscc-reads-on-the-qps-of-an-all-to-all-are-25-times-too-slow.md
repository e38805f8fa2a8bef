# Under NSCC, fluid reads beside an all-to-all were 25 times too slow, and surely failed

## How it showed

An outside check of the estimates found it. Four ranks of an all-to-all answer 500 reads of 4 kB from a fifth. The read median is 27 to 56 µs with packets. The fluid engine said 675 to 928 µs, and surely failed a limit of 150 µs.

We then found the opposite. Under HPCC, 400 such reads take 251 µs with packets, and the fluid engine surely passed them with 29 µs.

## Cause

The report guessed that the reads share QPs with the all-to-all. They have QPs of their own.

Each of those needs 5.5 Gb/s, and can have 6.2 with packets and 3.7 in the fluid model. Under NSCC, one ACK covers 16 KiB of a long message, but each read of one packet has its own. That favours the reads, and the fluid model lacks it.
With `nic.ack_every = 1`, 400, 500 and 600 reads take 521, 949 and 1,620 µs with packets, and 349, 1,019 and 1,363 µs in the fluid model.

An error of 40% in a rate is within the widths. But reads are posted whether or not the earlier ones have ended, so a backlog is the difference of two rates, and its error has no bound. No interval allowed for that.

## Fix

[Intervals allow for backlogs](../2031-backlogs-of-reads.md), in both directions and under every scheme. The marks are now unsure. [Those of the same reads' slowdowns](slowdowns-of-reads-allow-for-no-backlog.md) needed a second fix.

The figure is still far off, which `docs/fluid.md` says. To hold ACKs back in the fluid model would move every run of NSCC, and would not mend the case under HPCC.

## Test

`contradictions::reads_that_need_about_the_share_of_their_qps_can_lack_the_backlog_of_the_fluid_model` and the test after it, in the tests of `fabric-sampled`.
