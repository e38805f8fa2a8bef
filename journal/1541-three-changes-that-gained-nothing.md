# Three changes to the packet path that gained nothing

The profiles of `kestrel-pinned` and of `advise kestrel-real.toml` showed three places that looked wasteful. Each was changed, timed by itself and dropped.

## Method

The example `simulate` ran the first 1.5 to 3 ms of each load on one thread, and all builds shared one core of a very busy machine, as in [1540](1540-the-cost-of-a-pause.md).
Figures are shares of the user time of the build without that change, in three comparisons. *Advised* is the answer of the search, which splits each slice over four QPs. All digests were the same.

| Change | Kestrel, DCQCN | Kestrel, HPCC | `kestrel-pinned` | Advised |
|---|---|---|---|---|
| [The sort](patches/1541-sorting-only-due-keys.patch) | 1.00, 0.96, 0.99 | 1.01, 1.00, 1.01 | 1.01, 1.00, 1.00 | 0.97, 1.01, 0.99 |
| [The inbox](patches/1541-inboxes-without-a-branch.patch) | 1.02, 1.02, 1.04 | 0.98, 1.00, 0.99 | 1.01, 1.00, 1.02 | 1.02, 1.00, 1.01 |
| [The turns](patches/1541-prefetching-only-the-next-turns.patch) | 1.00, 1.04, 0.98 | 0.99, 1.01, 0.99 | 1.00, 0.99, 0.98 | 0.98, 0.98, 0.99 |

## The changes

- **The sort** takes 5% to 8% of a run. Nearly half of the entries that it sees are not due, and all those raised one counter, behind a branch that the compiler had put back.
  The change sets them aside without a branch, and counts only the others. The extra pass costs what that saves.
- **The inbox** notes a packet's time behind a branch that is hard to predict. Two stores for every packet cost more.
- **The turns.** A host prefetched up to 16 QPs that wait at its port, although a window of Kestrel has time for about three packets. The change prefetches only those that will have a turn.
  It also gained 2% on the advised load in two more comparisons. But the hall's all-to-alls took 1.01 in both of two, and `llama-slice` 1.00 and 1.01. It needs the window's end inside the model, which no result may depend on.

## The wrong guess

I took the samples at an instruction for what removing it would save. Most lie at prefetches and first loads, where the core waits for all the misses that are under way.
The prefetch of waiting QPs had 15% of the samples in the hosts' loop during the search. With the change it had 8% on the advised load, and the loop as a whole took only 2% less.
