# Settings mean what they say: ECN thresholds, and the order of links

## The problem

An outside review set Kmin to 200 kB and Kmax to 201 kB on a 400 Gb/s star, and saw the queue reach 611 kB with no packet marked.
Every port multiplied the thresholds by its speed over 100 Gb/s, whether they were the scheme's defaults or the user's own. Only the JSON
Schema said so. `tune` then printed a quarter of what it had simulated, and someone would have typed that into a switch.

A second review found that two topology files which differed only in the order of their lines gave 1,388 and 146 messages, because a
host's rate was that of its first link. Both faults are of one kind: the program used a value that the user had not chosen, and did not say so.

## ECN thresholds

A threshold that is given is now used as it is. Only a scheme's defaults are scaled by a port's speed. On the review's star, 186 packets
are now marked and the queue peaks at 416 kB. One table, `Fabric::ecn`, holds the thresholds for each speed. The switches mark by it and
every output is printed from it or from its copy in the summary, so they cannot disagree.

These choices were about meaning and not about speed, so we argued them and did not build the losers.

**How to give thresholds for each speed.** A list of tables with a `rate` in each is replaced whole by a later layer, and a sweep would have
to name its items by number. A table keyed by speed merges like every other setting, so `--vary switch.ecn.by_rate.400Gbps.min=...` needed no new code.
Its cost is a question of precedence: the table for one speed is more specific, but `--set switch.ecn.min` is later. We let the later one win,
because otherwise that flag would be ignored in silence on every resolved scenario of a mixed fabric.

**When only one threshold is given.** At 400 Gb/s DCQCN's default Kmin is 1.6 MB, so `max = "200kB"` alone would be refused for a value
that the user never wrote.

| Rule for the other threshold | Why not, or why |
|---|---|
| Always keep the scheme's ratio | It changes the results of 100 Gb/s scenarios that set one threshold, among them the tuned settings in our Kestrel study |
| Move the default up to the given value | It turns DCQCN's ramp into a step, which is another marking rule |
| Keep the default, and use the ratio only if they would cross | Chosen. It changes only what used to be refused |

The chosen rule has a jump: at 100 Gb/s a Kmin of 1.6 MB gives a Kmax of 1.6 MB, and 1.7 MB gives 6.8 MB. A sweep lists the thresholds of each point, so it can be seen.

**What the resolved scenario holds.** A comment would have shown the values without fixing them. We write the values themselves, so the file
repeats its run even if a default changes. The cost is that running that file under another scheme keeps the first scheme's thresholds.

**Run folders of the first version.** Their `min = "20kB"` meant 80 kB at 400 Gb/s. They carry no format number, and the program's version has not
changed. Looking for an old `summary.json` beside the file would miss a copied file and a cluster's stored job. But a resolved scenario spells out
every key, which no person does, and new ones always have `by_rate`. So a file with nine obscure keys and no `by_rate` is taken for an old one. Its thresholds
are scaled as before, and a warning says so and says how to turn it off. An old `tuned.toml` leaves out defaults, and so cannot be recognised.

**What we guessed wrong.** We first thought of `queue_limit` as the only thing that keeps a queue under Kmin. A static XOFF threshold or a small pool
does too: eight ports with an XOFF of 50 kB can put at most 379 kB into one queue, which is under DCQCN's default. The warning now covers those. It uses
the most that a queue could hold, so it is silent about a Kmin that is merely unlikely to be reached.

## Other values that were changed in silence

| Setting | What happened | Now |
|---|---|---|
| `switch.alpha` under `hpcc-ns3` | The profile multiplies it by the port's speed | That is kept, for agreement with ns-3. `describe` and the verdict give each speed's alpha, and a user who sets `alpha` is warned |
| `watchdog.bound` | It was stretched on very slow links | A warning |
| `min_rate` | The line rate won, so the sender never slowed down | A warning |
| `tune`'s ranges | They were for 100 Gb/s | Rates and depths follow the fabric, and Kmin stays under `queue_limit` |

NSCC's gains grow with the bandwidth-delay product, but that is how the algorithm defines them, and its page says so.

## The order of links

The review listed five places. We found two more: among parallel links the first stood for all in ideal times, and an ECMP hash picked
among unequal parallel links by port number. On a fabric of four hosts, two of them with links of 10 and 100 Gb/s:

| | Messages | Ideal time, host 2 to 3 | Ideal time, host 0 to 1 |
|---|--:|--:|--:|
| Before | 569 | 13.2 µs | 27.8 µs |
| Before, with the lines reversed | 975 | 10.3 µs | 27.8 µs |
| Now, in either order | 1,028 | 10.3 µs | 8.0 µs |

Sorting each node's ports would have cured everything at once, but port numbers must follow the file, both for the user and to agree with ns-3's hashes.
So each use now says what it means. A load is a share of all of a host's links added up, as the report's bounds already took it to be. Taking the fastest
link would have kept the results of hosts with two equal links, but `load = 1.0` would then fill half of such a host. An ideal time takes the best
shortest path, since the last column shows that the old one was no lower bound. The base round trip takes the worst.

Packets that reach a node at the same instant are still taken in order of port, so a reordered file may give slightly different queues, as another seed would.
