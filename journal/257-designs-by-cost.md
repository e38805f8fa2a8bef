# Comparing designs by cost

**Problem.** A buyer chooses between fabrics, but `run a.toml b.toml` was refused, and `report` over two designs left one out. Prices existed only as totals typed into `[advise]`.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| One comparison or several? | An ordinary comparison for each design, and a small verdict over them | A variant with its own topology. The ranking pairs schemes by seed and the report draws one fabric, and neither holds across topologies |
| Where do prices live? | Outside the resolved scenario | Inside it. Every new quote would change each run's key, and repeat the run |
| What is the same load? | Equal hosts for each tag, messages and bytes. Other keys of the load get a note | Equal text. `ranks = "gpus"` can mean two loads, and `ranks = 64` the same one |
| Which is cheapest without prices? | None, if several pass | The one with the fewest parts. Fewer parts at twice the rate may cost more |
| Copper or fibre? | Read from the link's delay | A field on every link, which only the bill would use |

**Check.** A fat tree of 8-port switches gives 80 switches, 384 cables and 128 NICs, as its closed form does.

**Limits.** Designs run one after another, so a design with few small runs leaves cores idle. `advise` adds the prices of single changes, which is too low for a pair that multiplies, such as more
uplinks and a faster rate. An optic's price does not depend on its reach.
