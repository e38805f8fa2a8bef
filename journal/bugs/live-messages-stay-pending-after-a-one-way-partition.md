# Messages of a live fabric stayed pending for minutes after an outage

## How we knew

`scripts/audit --seed 3109` on a test build of commit 06119e47 kept 68 of its 70 checks. Both failures were in the part `impatient`, whose scheme is Swift. Its last faults were a power loss of one machine and then a one-way partition with it.

- Twelve messages ended neither as `delivered` nor as `failed` in the three minutes that followed. Their senders' NICs went on answering `pending`.
- The record has 2,747 deliveries, and clients saw 2,743.

The checks for duplicates, order and false confirmations held. Seed 3108 had kept all 70 checks.

## Two wrong guesses

We first guessed that host 4's NIC never got its receipts confirmed by its backups. The record showed instead that the four unseen deliveries came just as the fabric stopped, so the messages were slow and not stuck.
We then guessed that an RTT sample had spanned the outage. No such sample is needed.

## The cause

After five losses with no ACK between them, Swift sets its window to 0.001 packets, as its paper says. The gap before the next packet is then 1,000 round trips.
A retransmission does not wait for the pacer, so a message that outlasts the outage gets an ACK, and the window recovers. But here the waiting messages *failed* during the outage, and the next one was new. It waited for the whole gap.

Five QPs to host 4 got messages at about 12.3 ms of simulated time. Three delivered their first at 20.4, 22.7 and 49.5 ms, and the rest within 0.1 ms of that. Two were still waiting at 51 ms.
At the audit's pace of 200 µs a second, 37 ms are three minutes. A message that only waits for its pacer never fails, so the clients heard `pending`.

## Options

| Option | Why not |
|---|---|
| Raise Swift's `min_window` | It changes the results of measuring runs, and leaves the same trap in every plug-in |
| Start the scheme afresh when a QP's last message fails | It does not help a QP whose rate collapsed without a failure |
| **A client's message waits for its pacer for at most one RTO** | Chosen. It is one rule for all schemes, and no measuring run has such messages, so no digest changes |

The test `a_request_is_delivered_soon_after_an_outage_has_shrunk_the_window_to_its_minimum` fails without the change.
