# The rule for causes, tried as a new user would

[The rule](142-causes-by-reruns.md) had been tried on cases with one planted cause, and only the first cause was judged. It was now tried through the program,
on cases with up to five troubles at once, and every cause in `causes` was judged.

## The oracle

Each case has 12 hosts under 3 leaves, one of 10 schemes, and a ring, reads or flows. Its troubles are drawn from a fault, a straggler, a slow receiver, another load, ECMP and too little headroom.
The second family adds one of corrupted packets, a cut link, a lossy fabric, selective repeat, spraying, flowlets and a badly tuned scheme. The limit lies between the figures with and without the troubles, or in a fifth of the cases beyond both.

The oracle edits the scenario's text, and shares no code with the reruns. It takes collisions away with one spine whose links have the capacity of four.

- A cause is *unconfirmed* if taking it away closes under 45% of the gap, both from the whole scenario and from each one that lacks some other troubles.
- A trouble is *missed* if it is not named, although by itself it misses the limit by over 5% and more than doubles the gap that is left without any trouble.

| Family | Cases that missed a limit | Rule | Agree in full | Unconfirmed causes | Missed troubles | `unknown` |
|---|---|---|---|---|---|---|
| First | 225 | As it was | 188 | 4 | 42 | 0 |
| First | 225 | Now | 212 | 4 | 11 | 0 |
| Second | 242 | With fixes 1 to 7 | 208 | 6 | 31 | 0 |
| Second | 242 | Now | 209 | 6 | 30 | 0 |

The fixes were made from these same cases, so the figures flatter them. The gain of each fix alone was not measured.

## What was wrong

Each has a test that fails without it, in `causes/several.rs`, `causes/reruns.rs`, `causes/routing.rs` or `cluster/results.rs`.

| | Wrong answer | Fix |
|---|---|---|
| 1 | If the links alone missed the limit, a second trouble had to cost half of the whole gap. A straggler of 1 ms went unnamed beside a fault, under a limit of 150 µs | A suspect is named if it makes most of the gap of the rerun that it is put back into |
| 2 | Collisions were never tested in a run that overflowed, and their time was called `line_rate`. With corrupted packets they were tested, and got the credit for selective repeat | After any drops under go-back-N, they are tested once the other changes have ended the drops |
| 3 | A slow link beyond the next switch was called `line_rate`. The test of that case had lost its assertion | The rerun gives each switch's uplinks their mean rate. The test asserts the cause again |
| 4 | Two flows on one of their sender's two ports were called `line_rate` | If a sender has several ports, NICs spray in the rerun |
| 5 | A fault that made most of the gap went unnamed if another scheme met the limit | Both are named |
| 6 | `hpcc` cannot spray, so it was never put back, and a badly tuned one went unnamed beside a fault | The scheme is put back again after the routing |
| 7 | Another load was called `pauses` on the strength of a rerun in which switches never pause | It is `other_traffic` there |
| 8 | A slow scheme was called `line_rate`, because both other schemes overflowed a headroom that it never reached | Other schemes get enough headroom, unless the run itself overflowed |
| 9 | With over 32 tags, stored reruns had no figure for a load that a later requirement named | A rerun records which loads it measured |
| 10 | `explain --causes` named nothing in a read-only folder | It prints the causes, and says what it could not write |
| 11 | `save` after `explain --causes` stored the same run as a second result | The bundle leaves `reruns.json` out |

A wrong guess: naming `pauses` only from the rerun with unlimited buffers. That gave `other_traffic` to a ring that was paused for 65% of its time and behind other loads for 1%, so it was undone.

## What remains

The ten unconfirmed causes were read one by one.

- Three are the oracle's mistakes. Two slow receivers were real but not planted, and a bound proves the third.
- Two name `pauses` first and `other_traffic` second, where another load shares a ring's receiver. The waits chose that word, and unlimited buffers make both worse.
- Five are shown by the rule's reruns but not by the oracle's. Spraying and selective repeat are not quite one wide link, and two of the limits lay within 1% of the best figure.

Of the 41 missed troubles, 19 are collisions. Eleven of those are under flowlets, where the rule names `reordering`, which one wide link cures too.
In most other cases the search ended at a rerun that met the limit, or one change softened a second trouble, as the manual's limits say.

## What held

- `verdict.json` and `reruns.json` are the same bytes on 1 and 4 threads, `report` repeats the verdict, and the page has the same causes. `check` and `serve` count only the user's runs.
- `explain --causes` works twice, after changed requirements, on a sweep's run and on a folder of 578639dc. If it is interrupted, it keeps the reruns that it has done. `run --cluster` does the cheap reruns too.
- A run of 34 million transmissions does no rerun. It took 6.6 and 5.3 CPU seconds with two misses, and 6.8 and 6.1 with none, on a busy machine.
- `advise` gave the same outcome as 578639dc on six small puzzles, of which both solve five. It took 44, 35, 164, 47, 40 and 35 runs, against 43, 35, 150, 43, 40 and 35.
- The three private simulators and the thresholds that chose a cause are gone. The constants that remain limit sampling or choose which messages' waits are measured.
