# Why windows hardly improved the figures

## The problem

On [the corpus](1010-a-corpus-of-exact-runs.md), nine read tails in ten were within 26% of packets when sampled, and within 44% in the fluid model. The goal is 10%. Windows moved bandwidths and iterations by almost nothing.
We wrote out every read, window and solo of the first half's light halls, and tried estimators on those offline. All figures here are of that half. Each cell has the sampled runs, and then those sampled as if large.
They leave out `hall-01` under `sprayed`, whose tail is one timeout. The floor is the packet runs' own range, which is 14% wide in one hall of ten.

## Read tails

There were four causes.

1. **Windows timed a read to its last ACK, and the metric times it to its last delivery.** In `hall-12`, the ACKs of 24 reads waited 1 to 2 ms behind other data, while the reads took under 0.1 ms. Most windows for slow reads went to those, and corrected the wrong time.
2. **A large correction was taken for noise.** The prior's variance grew with the square of the windows' mean. In `hall-20`, reads near the tail took about 0.6 of their fluid time in the windows, and the figure moved by 1%.
3. **No hall had a solo,** since reads are 8% of their bytes and solos had 4%. A large run has one, so the corpus did not test what such a run does.
4. **A solo's ratio was applied to the whole percentile.** The fluid model's error in a read that is alone does not grow when other loads slow that read.

| Estimator | Mean error | Nine in ten | Halls over 10%, of 34 |
|---|--:|--:|--:|
| The fluid model | 8.3%, 7.7% | 29%, 27% | 7, 8 |
| The earlier one, given solos | 7.7%, 6.0% | 28%, 25% | 6, 8 |
| Each unseen read gets the mixture of its neighbours' ratios | 8.3% to 14.8% | 24% to 50% | 7 to 12 |
| Seen reads get their own time, and others the mean ratio near the tail | 6.8%, 8.0% | 19%, 27% | 5, 7 |
| The same, timed to the delivery | 5.4%, 6.7% | 15%, 28% | 5, 6 |
| Only solos, read by read | 6.4%, 5.4% | 21%, 10% | 5, 3 |
| **Both** | 3.8%, 4.0% | 9%, 9% | 2, 3 |
| Both, without parts of reads | 3.8%, 4.0% | 9%, 10% | 2, 4 |

- The mixture lost because the fluid model has luck of its own, and the mixture added the windows' luck to it.
- A floor at the solo's figure gained much while reads were timed to their ACKs, and nothing afterwards.
- Likeness is the fourth power of the ratio of two times. For solos, powers of 1, 2 and 4 gave mean errors of 5.2%, 4.1% and 3.8%. For windows, 2, 4 and 8 gave 4.4%, 3.8% and 3.9%. So it was chosen on this half, and is not sharp.
- Parts of reads are left out. They gained little, and under HPCC-PINT one halved a tail that had been right.

Solos now get what they would at the default coverage. In these halls that adds 7 to 18% of the packet run's transmissions to the windows' 10 to 15%.
What is left are collisions that only the fluid model has, such as in `hall-02` under `sprayed` (+55%) and `hall-04` under `dcqcn`. A window inherits those.

## Bandwidths

| Estimator | Mean error | Nine in ten | Worst |
|---|--:|--:|--:|
| The fluid model | 3.3%, 4.1% | 8%, 10% | 59%, 58% |
| The earlier one | 3.3%, 4.1% | 7%, 9% | 58%, 58% |
| Windows by their bytes, with the fluid model as half a window | 3.6%, 4.5% | 9%, 12% | 35%, 57% |
| The same, as four windows | 3.2%, 4.1% | 7%, 10% | 49%, 58% |
| **That, with a solo of one iteration** | 3.0%, 3.2% | 9%, 8% | 53%, 58% |

Windows cannot do much here. Most tags have one to five, and the large errors are in what those inherit. In `hall-07` the fluid model was 28% too slow, and a window that held a whole collective showed 6%.
A solo shows such an error, but only about half of it: the first iteration's ranks begin together, and later ones do not. That can also mislead. On 32 GPUs it moved a ring from 1% too slow to 8% too fast.
In four halls that we tried by hand, two iterations showed more of the error. They cost twice as much, and were not measured on the corpus.

A checkpoint's pace in a window made its time worse at every weight, from 1.8% to between 2.1% and 4.2% on average. It now stays the fluid model's. Iterations were within 0.7% either way.
