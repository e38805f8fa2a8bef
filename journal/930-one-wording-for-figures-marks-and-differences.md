# One wording for figures, marks and differences

**Problem.** Real work with 8e71031c found thirteen places where a headline, list or plot said more than its runs showed. The judging was right in all of them.
But each table turned bare numbers into words by itself, so each had to remember the intervals, the unsure marks and the seeds.

**Choice.** Three small things in the crate `verdict` now do that for the terminal, the reports and the web pages.

| What | Code | Rule |
|---|---|---|
| A figure | `ShownFigure` | `~` if its interval has any width, and "unfinished" if its load did not end |
| A count of requirements | `MarkCounts` | "2 of 3" only if none is unsure, and otherwise each mark's own count |
| A difference | `Gap::is_difference` | The intervals of its estimates do not overlap, and it is sure, wide on every seed, or said to be one seed's |

**Options that lost.** None was built, since each fell to a simple argument.

- *An interval in every cell of the terminal.* A cell such as "unsure 5.2 ms (3.1 ms to 7.4 ms)" has 33 characters, so one scheme would fit beside the labels. The pages and `--verbose` have the room.
- *The worst seed in the price of first place.* The headline would then agree with the table, but the test of the difference is on the means, and two worst figures can come from different seeds. The sentence names its means and adds the worst seed if that fails.
- *The paused share of all ports over the whole run.* Idle ports and a late start dilute that without limit. The share of the ports' busy time has neither fault, and the table `ports` already had its terms.
- *Running the baseline of advice on all the answer's seeds.* That takes up to 30 runs from the budget. The page needs only one seed that both have, which is usually there.
- *Storing what `--set` gave, to name a comparison.* That misses an edited file, and every folder of an earlier version. `serve` instead sets the resolved scenarios of namesakes against each other, scheme by scheme.

**A wrong guess.** The screen gave up columns to save lines, although a column takes none. It saved them only because narrower tables had room for causes beside their rows.
Now the lines of causes go instead, after the ranking has taken over showing them.

**Left as it is.** The stars of a sweep's Pareto front follow the figures, whatever their intervals. Bars show those, and the caption says what an overlap means.
