# ACKs within a step

In case 971087, flows of 30 bytes have a round trip of 63 ns, under the profile `ideal` on cables of 3 m. Their strict priority played no part. Their slowdown was 1.0 with packets, and 15.9 in both estimates.

A host records an event at its own clock, which can be as late as the end of the step. So that no ACK came before its delivery, every ACK was put after that end. That was 1,001 ns here.
The same happened to every small message under steps of 10 µs.

Steps shorter than 1 µs would have cost up to twenty times as much, and were not tried. Instead:

- The records of deliveries and ACKs have their true times. Only the workload sees the host's clock.
- If a round trip can be shorter than a step, an ACK may fall within its message's step.
- No record is dated back across a multiple of 100 µs, where a run can be cut. So in such a run, the hosts handle the events of the last step before the cut at once.

The case's largest slowdown is now 1.98 under both engines. A chain of messages still takes a step for each, which remains a gap.
