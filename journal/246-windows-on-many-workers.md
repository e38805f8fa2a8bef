# The windows of a sampled run on many workers

Splitting a run by nodes made it slower. A sampled run's windows are independent, so they can go anywhere.

| Option | Why it lost |
|---|---|
| Each window is a run in the queue | Every hand-over would be fsynced on three servers, and every window would leave a record |
| The followers of a split run | They are gathered once, at most 63, while the whole queue waits, and one loss ends the attempt |
| **The leader offers a count, and helpers call it** | Chosen |

The leader writes how many windows wait into the ledger, at most five times a second. The servers send it that many free cores, or suspend sweeps for them.
Each of a helper's cores has one TLS connection to the leader, under a key that is made for the attempt. Nothing else goes through the servers.

A window whose connection breaks or is silent for 5 s goes back on the board. One that takes 1.5 times the median gets a backup. The leader does what nobody has taken in 0.7 s, so a run never depends on a helper.

## What is left

- A helper process builds the fabric for itself, and leaves after 1 s without a window or after 30 s. For a very large fabric it should stay between the two rounds.
- A window has one core, even if it is far longer than the others and cores are idle.
- The leader alone makes every hand-over, so a leader with one core can keep few helpers busy.

No speed-up has been shown. The one comparison had a development build, and a machine whose load rose from 170 to 310 meanwhile.
A small scenario took 8 s on six threads and 73 s on six workers, with one digest. Other trials had 700 workers on the machine by then, but we have not shown that this was the whole cause.
Without them, at a load of 380, it took 7.9 s on threads and 11.3 s on the workers, and 9.3 against 15.6 s of CPU. Backups probably explain the CPU, since uneven load makes many windows look slow.
