# What a log determines

**Problem.** An outside trial with public logs found thirteen bugs in `calibrate`, and seven were wrong answers. Each came from a guess: about a column, a program, a port, or what some sizes can show.
The formats were checked against the sources of nccl-tests (2aba2b0, and as of May 2022) and perftest (533c32d).

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is a launcher's label? | Whatever stands before a header | A list of launchers, which the next one would be missing from |
| Which of two untitled tables is the all-gather? | The log is refused | The order of the names in the file's name, which is a guess |
| A latency table that nothing names | It is refused, as the manual said | Taking it for a write, which doubles a read's latency |
| Several QPs, no bond, and less than one port's rate | One port, with a note | All ports. `-q 8` on one port is the usual test, and would halve the efficiency |
| Which sizes give the scale-up rate? | One of at least 128 MiB | All of them. See below |
| Where does a fitted rate apply? | Only where the scenario has servers of its own | A new key, which would not mend the files that exist |

## The scale-up rate

These are the logs of 8 A100s among the tests of Microsoft's SuperBench. The last two columns compare a rate from all sizes with one from a large size.

| Collective | Rate from all sizes, in Gb/s | From a large one | Error at 8 GiB | Mean error, held out |
|---|--:|--:|---|---|
| All-reduce | 1,800 | 1,879 | +4.7% to +0.3% | 8.7% to 9.2% |
| All-gather | 1,650 | 1,800 | +8.5% to -0.6% | 14.1% to 15.2% |
| Reduce-scatter | 1,742 | 1,859 | +6.6% to -0.1% | 14.9% to 15.7% |
| Broadcast | 2,259 | 1,900 | -16.7% to -1.0% | 22.7% to 27.5% |
| Reduce | 2,284 | 1,879 | -19.2% to -1.8% | 24.8% to 30.2% |
| All-to-all | refused | 1,800 | 0.0% | 2.9% |

One server's links now get one rate within 6%, where they varied by 38%. That costs up to 5 points of mean error, because a wrong rate had hidden a part of the model's error at middling sizes.
The reduce-scatter alone also gave a start of 7 µs and steps of 4 µs, where the all-gather gave 26 µs and 1.2 µs. A change of protocol had passed for an effect of the steps. So a step's latency needs two different tests, which was decided after this table was measured.

## The trial's other leads

| Lead | Outcome |
|---|---|
| `agg iters` was ignored | The source divides a group's time by it. Such a test is refused |
| The fit made large broadcasts worse | Reproduced and fixed, as above |
| A value at its limit was written | It is left out with a note, and the others are fitted again |
| Streams under 64 KiB counted in the headline | They are marked `not modelled`, and left out of it |
| 8 QPs that were faster than one port | They are simulated on several ports |
| Two copies of nccl-tests without MPI | The message names the rank that appears twice |

## Fits that stay 30% off

This was reproduced, and is **not fixed**.

| Log | Mean error, held out | Worst | At the largest size |
|---|--:|---|--:|
| A3 Mega | 28.1% | -70% at 16 MiB | +73% |
| The same with `nccl.algo=tree` | 23.4% | -74% at 16 MiB | +2.4% |
| `alpha-test-16way` | 30.0% | -86% at 512 KiB | +9.9% |

A tree explains the first rack's largest sizes, but its log does not say which algorithm ran. Nothing that is fitted explains the middling sizes.
The last rack takes 192 µs at 256 KiB, 557 µs at 512 KiB and 463 µs at 1 MiB, which no latency and rate can follow. A note now names such sizes.
Inside one server, the model's broadcast is three times too slow at 8 and 16 MiB, before any fit.
