# One key for the ranking

## The problem

A variant's place depended on who else was in the comparison, in four ways.

| What depended on the rivals | How it showed |
|---|---|
| Losses counted messages, or shares of iterations if two variants cut their collectives differently. A third rule then kept variants with the same cut in order | Six commits of special cases, and two known issues. Under a dead host, one variant lost 3,024 messages and another 372, of the same one iteration |
| `undelivered` joined the score as soon as any variant lost a message, and took weight from the other metrics of speed | Two variants that lost nothing swapped places when a third that lost messages joined them (a lead of [133](133-the-testers-leads.md)) |
| A metric counted only if every variant had it, and pauses only if every variant had PFC | Found by reading the code |
| All were compared on the seeds that all had finished | Found by reading the code. A third variant with one seed reduced two others to that seed |

The intervals were also widened for every pair of schemes. So `timely`, whose read p99 was at least 4.5 times that of `dcqcn` on each of three seeds, was "too close to call" once `hpcc` joined them.
Sweeps and searches each had an order of their own.

## The rule

`RankKey` is made from one configuration's runs: its losses, its number of missed requirements, its broken promises and the size of its misses. A verdict breaks ties by a score that is also made from those runs alone.
Sweeps, `tune` and the best candidate of a failed `advise` use the same key. `losses.rs` and `lost_pieces.rs` are gone.

`advise` still chooses what to try next by its `shortfall`, because that needs the size of a gain and a key has none. Among candidates that pass, it still takes the cheapest.

### What a loss is

A read, a write, an iteration or a flow counts as one if any of its messages was not delivered.

| Option | Outcome |
|---|---|
| Messages | Depends on QPs, slices and channels: 8 against 32 for the same iteration |
| The share of each iteration's bytes that was lost | That was the earlier fallback. It depends on the slices, and is the first known issue above |
| A new metric, which requirements could name | Not built. It adds a column to every sweep, and needs a cause of its own. The count is kept with the source of `undelivered` instead |
| Whole operations | Chosen |

This has three costs.

- Giving up on more of an iteration that fails anyway is no longer a loss. Three tests held that against a variant. They now make it give up on a read.
- A lost read weighs as much as a lost iteration. In the second known issue, `patient` loses one read and `four` one iteration. They are now level in losses, and `four` wins on the score, alone and among all three.
  The script of that issue assumed that `patient` beats `four` alone, so it can no longer set its case up. `a_read_and_an_iteration_each_count_as_one_loss_whichever_variants_are_compared` replaces it.
- An iteration belongs to its job, so a limit on one kind of the job's traffic excuses nothing. That removed `also_under`.

Figures that an earlier build stored on a cluster have no count of operations, so there each message counts.

### Unequal seeds

No order can agree with every pair if the seeds differ. Let A take 5 ms on each of three seeds, B 4, 9 and 9 ms, and C 4.5 ms on the first alone. A beats B, B beats C, and C beats A.

| Option, by reasoning and not by measurement | Outcome |
|---|---|
| Each variant on all its own seeds | A variant wins because its hard seed was interrupted, which is a bug that had been fixed |
| More seeds first | Ctrl-C in the last run of the best scheme puts a failing one first |
| The seeds that all have | The earlier rule. C swaps A and B |
| Each pair on the seeds that both have, with no rank for a variant that would close a cycle | Chosen. Any two ranked variants are in the order that they have alone |

With equal seeds there are no cycles, so every variant has a rank.

### A fabric without PFC

Time paused used to leave the score if any variant had no PFC. Now such a fabric counts as never paused, which is true, and a note says so. That is worth up to a factor of two to it.
On five seeds of `trimming`, the old rule and the new both give `trim`, `drop`, `pfc` and `roce`, in that order.

### Certainty

Each pair is judged alone, with its intervals widened only for its own metrics. A call is `clear` only if the leader surely beats every rival, so that needs no correction for their number.
These are 2,000 draws of equal schemes on five seeds, with one metric.

| Equal schemes | A sure call |
|--:|--:|
| 2 | 87 |
| 3 | 21 |
| 12 | 0 |

The cost is in the single gaps. Among twelve equal schemes, some rival's gap to the leader is marked sure in 1,325 of 2,000 draws, where the earlier test allowed 100.
We did not keep the wider intervals for the gaps alone, because a verdict would then say that A surely beats B above a table that says it may not. The manual states this.

If a lead is not sure, but two schemes are 20% or more apart on every seed, the call is the new `unsure`, and not `too_close`.

## Tests

`crates/verdict/tests/ranking.rs` draws 1,500 cases of four variants with equal seeds and 1,500 with unequal ones. They lose messages, lack metrics, break promises and go without PFC.
Every ranked pair must have the order, and every rival the gaps, that it has alone. `a_search_orders_candidates_as_a_verdict_does` compares the order of searches with that of a verdict.
