# One driver for `[[training]]` and `[[jobs]]` was built, and lost

A rank's part in a collective is one state machine, whatever starts it. But two drivers start it: `rank.rs` for `[[training]]`, and the executor of programs for `[[jobs]]`.
A review of the design proposed to compile `[[training]]` to a program and to delete `rank.rs`, before the packet core is rewritten, since that would change digests.
The conditions were that users see no change, and that 16,384 ranks or millions of iterations take no more time or memory.

## What differs

A plain job cannot stand for `[[training]]`, because users can see each of these differences.

| | `[[training]]` | A job |
|---|---|---|
| Iterations | Run through a list of sizes, each with its own plan | Are all alike |
| A call | May choose its algorithm, channels and chunk | Leaves those to the tuner |
| Records | Only messages | Also a row of `operations` for each operation of each rank, which enters the digest |
| Computation | Lies between iterations, and a straggler is late after it | Is an operation, and a straggler is late before it |
| A host that dies while it computes | Posts its messages, which then fail | Fails the computation |
| Checkpoints | Are a load of their own, with their own ids | Are operations, whose ids lie among the iteration's |
| A run that stops early | Lists the messages of later iterations | Only counts them |

## What was built

[The patch](patches/991-one-driver.patch) applies to commit 041b96c2. It compiles `[[training]]` to a program of one operation, and deletes `rank.rs`. To keep the left column, a job gains a plan for each size and a time between iterations,
and the executor gains a mode without records, a way to be held by a checkpoint, and the listing of later iterations. The patch also gives the executor three savings: it finds a rank's position
without a search, keeps its bitmap between iterations, and does not count a communicator's last collective.

**The digests are equal.** 600 random scenarios were drawn, with several sizes, stragglers, checkpoints, relays, crashes, freezes, isolations and early stops, under all three engines. Both builds refused the same 57.
The other 543 had the same digests, statuses and totals.

**It costs more.** These are whole commands on one thread, in the optimised build of the tests. Instructions were counted by cachegrind, and the other figures are the ranges of three runs on a busy machine.

| Load | Instructions, millions | User CPU, s | Peak memory, MB |
|---|--:|--:|--:|
| 2,048 jobs of 8 ranks, 3 iterations | 7,746 to 8,383 (+8.2%) | 1.17–1.31 to 1.44–1.73 | 259–262 to 296–304 (+15%) |
| One job of 16,384 ranks, 3 iterations | 7,188 to 7,346 (+2.2%) | 1.54–1.84 to 1.64–1.73 | 528–529 to 549–553 (+4%) |
| 2 ranks, a million iterations | 2,617 to 2,671 for 20,000 of them (+2.1%) | 21.6–22.2 to 21.8–23.1 | 1,411–1,426 to 1,417–1,421 |

An iteration of a rank takes about 1,400 more instructions, and a rank 1.4 to 2.4 kB more memory, for the executor's maps and queues and for the programs. The collectives here are small, so large ones would hide the time, but not the memory.
Of the first row's 8.2%, 4.8 points are in `Unsent::new`, which sums the messages of all loads once for each host. That sum is a fifth of the run with either driver, and should be made only once.

## The choice

`rank.rs` stays. The patch removes only 73 lines, since most of that file moves into the executor as special cases, and it misses both conditions on cost. Leaner collections would narrow the gap, but
closing it needs a separate path for programs of one operation, which is what `rank.rs` is.

The new core does not depend on this. Both drivers are behind `Workload`, and act only when an operation begins or ends.

**The wrong guess** was that one driver changes digests. It need not, so the patch can be taken at any later time if `[[training]]` ever needs what only programs have.
