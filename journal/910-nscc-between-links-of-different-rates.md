# NSCC between links of different rates

## The problem

Four senders at 100 Gb/s and four at 400 Gb/s shared a receiver at 100 Gb/s, with trimming. The slow ones took 1.51 times as long, because every gain of `nscc` grew with the sender's own line rate.

## The sources

- uet-htsim's `initNsccParams` has one bandwidth-delay product (BDP) for the whole network, and one `_qa_threshold` of four targets, with or without trimming. We read that in three copies of `uec.cpp`.
- We have not read Ultra Ethernet's specification. We found a Chinese translation of its section 3.6.13, with the pseudocode, and English notes on version 1.0.3 that cite pages. They agree on both points.
  The BDP is the lower of the sender's and the receiver's link speeds, times the configured base round trip. And `qa_threshold` is for fabrics that do not trim. The translation adds that it should be set so high with trimming that it has no effect.

## The options

| The BDP follows from | For | Against |
|---|---|---|
| One rate for the run, as in uet-htsim | All QPs have equal gains in every queue | One slow host would change the gains of all fast pairs. uet-htsim gives all NICs one rate, so it is no evidence about mixed ones |
| The slower of the two ends (chosen) | It is what the specification is reported to say | A slow sender still gets less of a fast receiver than a fast sender does |

Only the second was built. `Path` gained `receiver_rate`, which is that of the receiver's fastest link in the QP's plane, or the sum of the links that sprayed packets can reach.

The largest window follows the same rate. The reported pseudocode starts there too, but uses the sender's rate once it has measured a shorter round trip. We did not follow that: quick adaptation compares
what got through with the largest window, so the law would again depend on a rate that the QP cannot use.

## A wrong guess: equal gains give equal shares

The same case then gave 0.74 on seed 1, so the slow senders won. The traces showed equal round trips of 8.73 µs, but an average queueing delay of 4.0 µs for a fast sender and 3.8 µs for a slow one.
We read that as a phase effect. Senders are clocked by their ACKs, so each round trip is a whole number of the bottleneck's packet times, and a packet that leaves its NIC 250 ns sooner waits that much longer in the queue.
If that is right, senders of one rate must show it too when their cables differ, and they do. The table has the finishing time of hosts 1 to 4 over that of hosts 5 to 8, for 20 MB each and seed 1.
The cables of hosts 1 to 4 are 3 m long.

| Delay of the cables of hosts 5 to 8 | 100 ns | 144 ns | 190 ns | 230 ns | 300 ns |
|---|--:|--:|--:|--:|--:|
| 400 Gb/s, before | 1.46 | 1.52 | 1.55 | 1.53 | 1.59 |
| 400 Gb/s, after | 0.81 | 0.96 | 1.16 | 0.90 | 1.31 |
| 100 Gb/s, which the change does not affect | 1.07 | 1.32 | 0.82 | 0.84 | 0.99 |

So the bias by rate is gone, and what remains is as large as between equal senders. An ACK for every packet left it (0.73), and cables of 200 m made it smaller (0.89). Without trimming the first case gave 0.57.
Real NICs have jitter that would blur such phases. The model has none, and we added none, because we have no measurement to take it from. The test therefore adds up four lengths of cable that span one packet time.

## The trigger by delay

It is off where switches trim. `scheme.nscc.adapts_to_delay_with_trimming` turns it on, and the `uet-htsim` profile sets that.
