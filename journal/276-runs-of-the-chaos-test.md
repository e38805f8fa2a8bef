# Runs of the chaos test

[The manual](../audit/chaos.md) has the method. All these runs are from before commit 578639dc.

## Results on one machine

All on a shared 32-core machine. These results, and those on several machines below, are from before the latest fixes, which made some waits longer.
`scripts/test` and the audit check the present code.

| Fabric | Runs | Faults | Messages | Violations |
|---|---|---|---|---|
| 64 hosts: 7 schemes, two and three tiers, 13 to 300 faults a run | 24 | 1,222 | 166,407 | 1, since fixed |
| Kestrel's, 2,144 processes | 3 | 48 | 63,708 | 0 |

- No client saw a loss, a duplicate, a reordering or a damaged payload. Messages failed only in the two runs
  whose `nic.give_up_after` was set below their outages.
- The violation was in the record. A NIC was killed between committing a receipt and writing it in its event log. Its
  next process wrote it under a stale clock, so the message seemed to be acknowledged before it arrived. Commits
  now carry their time. Such races take many faults to show:
  `--outage 0.6 --bytes 4000`, and `restart:nic` dozens of times in `--faults`.
- In one run, with routes stale for 300 µs, the watchdog reported 5 deadlocks. No promise was broken.

The second of the full-size runs took 232 s. Its longest pause was 187 µs of the 560 µs allowed. With about 250
senders to a target, the slowest 1% of its messages waited over 101 s, or 2.0 ms of simulated time. Kestrel's own
load is left out, as it would take far longer at this pace.

```sh
scripts/chaos local --dir full --seconds 90 --outage 15 --targets 8 --window 2 --bytes 16384 -- \
  scenarios/kestrel-pinned.toml --scheme hpcc --set 'training=[]' --set 'reads=[]' --set 'background=[]' \
  --pace 25us --silence 8s
```

### When a switch dies at peak load

`scripts/chaos local --dir run --seconds 20 --seed N --faults kill:spine`, or `kill:leaf`, or `none`. That is 64
hosts under HPCC at 200 µs a second, with the targets' links overloaded. The switch dies after 10 s, for 2 to 4 s.
The wait is from `send` to `delivered`, over all of a run's 4,500 to 5,300 messages.

| The slowest 1% wait over | Wall time, seeds 1 to 3 | Simulated time |
|---|---|---|
| No fault | 6.5, 6.0, 6.7 s | 1.20, 1.20, 1.33 ms |
| One of the 4 spines dies | 6.2, 5.9, 7.0 s | 1.15, 1.17, 1.38 ms |
| A target's leaf dies | 8.7, 7.7, 9.3 s | 1.73, 1.53, 1.84 ms |

A spine's death does not show: what it held is resent after 2 s, and the incast's own tail is three times that.
A leaf has no stand-in, so its hosts' messages wait out the outage.

## Measured on 8 machines

They were virtual, with 2 cores each. A power loss ended all of a machine's processes without closing their connections,
and discarded its unsynced writes. Each column is one run of 64 hosts, made after the fixes below.

| | Scripted faults | Random faults | Bad disks |
|---|---|---|---|
| scheme, seconds of load | `hpcc`, 150 | `pfc-only`, 70 | `hpcc`, 90 |
| power losses | 7: one of two machines, one of all 8 | 5 | 3: one of all 8 |
| partitions | 5, of 6 to 9 s: 2 one-way | 4, of 2 to 4 s: 1 one-way | 1, of 26 s |
| other faults | 2 frozen machines, 3 rounds of `kill -9` | 7 frozen machines, 2 spells of 20% loss, 1 slow disk | 8 NICs back with empty disks, 8 with old ones |
| messages sent | 22,403 (732 MB) | 7,078 (227 MB) | 14,494 |
| of which `failed` | 0 | 0 | 624 |
| wait: median, 99%, longest | 0.4 s, 32 s, 57 s | 2.8 s, 31 s, 49 s | 0.5 s, 17 s, 35 s |
| lossless drops, all excused by a fault | 9,286 | 14,480 | 14,343 |
| pauses, and the longest (2 ms allowed) | 3,269, 271 µs | 10,118, 420 µs | 2,415, 155 µs |
| violations found by `judge` or `check` | 0 | 0 | 0 |

- Waits are in wall time, for delivered messages. They span several faults in a row, at receivers that were already
  saturated, and vary with the machines.
- The last run had `--set nic.give_up_after=3ms`, about 15 s, so that faults would outlast it, and was judged with
  `--allow-failed`. NICs could not yet catch up then: all 16 refused to run and said why, and rejoined once their latest folders were back.
- During that run, 880 callers without the token tried every port, with wrong tokens, forged greetings, noise or silence.
  Each was hung up on, and got at most an `error` line.
- `check` sees only the rows that survive a fault, and a switch that lost its disk lost its rows.

Earlier runs lost, repeated and reordered nothing either, but they showed four defects:

- A power loss took all of a switch's records and its clock, which were never synced. The record then showed 92 outages
  of up to 25 ms that would have excused any drop. In the same test the longest is now 1.9 ms.
- A switch that had forgotten the time started in the past, with the same effect.
- A NIC that lost power recorded its last receipt at a stale time, and `check` reported a delivery after its acknowledgement.
- A switch answered an unauthenticated greeting with a proof, on which guesses at the token could have been tried offline.
