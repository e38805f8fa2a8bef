# The hall to its end

## The questions

1. How long does the exact run of `hall-16k` under `dcqcn` take, and in how much memory? It was [stopped at 40%](1261-every-packet-of-the-hall.md) before. Do the intervals of today's sampled run hold its figures?
2. Does a hall with 2.7 times the traffic get its sampled verdict in 30 minutes?
3. Does `hall-16k --coverage 100% --seeds 3` take 30 minutes on at most 1,000 cores? [Journal 1363](1363-the-hall-on-a-thousand-cores.md) could only work that out from parts.

The first two need 32 cores that do nothing else for longer than half an hour, and the third needs many machines. So they are asked of borrowed ones.
