# 1443: A storm of one priority, the action `forward`, and reads among all hosts

## A storm of one priority

A port counted its node's storms, and now counts them for each priority. Under a real watchdog only the stormed queue is then flushed or forwarded.

The lossless watchdog still cuts the whole link off. Cutting off one priority would need routes for each priority, and a node that answers probes for some of them. A storm that ends before the cut-off leaves the other priorities alone.
A storm on a priority that no scheme makes lossless is refused, since it would pause nothing.

## `forward`

The import turned SONiC's `forward` into no watchdog, so a storm of 900 ms paused a port for all that time. It now pauses it for the 200 ms of the detection time.

`forward` shares its timers and its restoration with `drop`. In place of a set of priorities that are discarded, a port has a set whose pauses are ignored. Nothing else was needed for the peer: what exceeds its headroom overflows, and `check` reports that.
A NIC that only storms has room, so it loses nothing. Of 470 random scenarios with faults under this watchdog, 199 forwarded a queue, and all kept exactly-once delivery and the model's invariants.

## Reads among all hosts

With `servers = "all"` and `clients = "all"`, a read's servers are drawn from all hosts but its client. Each server works out its own place in a permutation without knowing the others'.
So it also works out the client's place, and moves up by one if it comes after that. Exactly `fan_in` servers answer, each with the same chance, and other reads draw as they did.
