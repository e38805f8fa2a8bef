# Two messages that were faster than their ideal time

Seed 14731017 of [the campaign of hostile scenarios](119-a-campaign-of-hostile-scenarios.md) has two messages whose slowdowns are 0.46 and 0.53. Its slow links were suspected, but they have no part in it.

Both go from `h0` to `h2`, and each of those hosts has two links. The path with the fewest hops has two cables of 500 m, and takes 14.9 µs there and back. After `h0` has been isolated for 25 µs,
the QP is on the host's other port. That path has one more hop, but its cables are 1, 50 and 1 m long. The QP's messages before the fault take at least their ideal time.

So the messages are as fast as their cables allow, and `ideal_ns` is the time of the path that routing gives a lone message. [The manual](../docs/scenarios.md#cables) already says that such a detour can give a slowdown below 1,
and the description of the table now links to that. `best_possible` does not use `ideal_ns`: its delays are a lower bound for any route.

We left the model as it is. An ideal time over all possible detours would give a lone message on this fabric a slowdown of over 2 with no fault and no other traffic.
