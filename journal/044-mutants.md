# Mutants: what the tests let through, and one build for all of them

## The problem

The promises rest on the buffer, PFC, the transport, the watchdog, `check` and the core of `post`. Their tests passed,
but nearly all ran whole fabrics, and nobody knew which mistakes those would notice. cargo-mutants lists 1,646 small
ones in that code (`.cargo/mutants.toml`). There were ten cores for an hour and a half.

## One build, not 1,646

cargo-mutants builds each mutant. The model's tests are in `engine`, behind two more crates, and need optimising.

| | CPU to build one mutant of the model and `engine`'s tests | For the model's 1,106 |
|---|---|---|
| `opt-level = 1`, no debug information | 157 to 172 s | about 50 hours, by multiplying |
| The same, incremental | 16 to 23 s | about 6 hours |
| Every mutant in one build | | one build of the workspace |

So `scripts/mutants` takes cargo-mutants' list, and gives each function one more copy of its body for each of its
mutants. `MUTANT=n` picks one as a test starts. Those that do not compile are found by their lines and left out. A
mutant meets only the tests that enter its function, quickest first. The last whole run took 7 minutes on ten shared
cores, 41 minutes of CPU, with part of the build already done.

The price is 400 lines of Python that are ours to keep, and that a constant cannot be switched, so four mutants are
*not tried*. To check the script, plain cargo-mutants ran every sixteenth mutant of the model against the model's own
tests. All 69 outcomes were the same.

```sh
scripts/mutants
scripts/mutants --resume      # after adding tests
```

## Before and after

Before is `18da9a2`. After is `f6a6fd5`, with one more test of `post`'s journal.

| Area | Mutants | Unviable | Not tried | Caught | Timed out | **Missed** |
|---|---|---|---|---|---|---|
| Buffer, headroom, queues | 285 → 283 | 66 | 0 | 170 → 206 | 9 → 7 | **40 → 4** |
| PFC and the port | 125 | 24 | 0 | 79 → 83 | 18 → 18 | **4 → 0** |
| Transport | 407 | 67 | 2 | 257 → 309 | 42 → 16 | **39 → 13** |
| Watchdog, and ports through faults | 289 | 51 | 0 | 174 → 228 | 13 → 7 | **51 → 3** |
| `check` | 248 | 16 | 1 | 198 → 229 | 0 → 0 | **33 → 2** |
| `post`: clerk, ledger, journal | 292 | 28 | 1 | 193 → 249 | 18 → 8 | **52 → 6** |
| All | 1,646 → 1,644 | 252 | 4 | 1,071 → 1,304 | 100 → 56 | **219 → 28** |

Most unviable ones multiply a time by a time or bytes by bytes, which the unit types refuse. A mutant times out at five
times a test's usual CPU time plus 3 s, or after a long wait. A failure must come twice to count; a timeout need not.

The judges are the crate's own tests, `engine`'s, the campaign and `cli`'s tests of `check`. So "before" is a little
harsh. It leaves out the tests of live fabrics, reports, validation and the audit, and 29 tests of schemes and
threads. Those 29 caught one of 30 survivors drawn at random. No judge compares a digest with a stored one, so no mutant
is caught merely for changing one.

## What the gaps were

A whole fabric forgives too much. What one mechanism gets wrong another makes up for, and the test asks only whether
everything arrived.

- **The pool's accounts.** Lossy packets could *add* to the free pool. The watchdog's loans need never be repaid. A
  port need not pause at its threshold, only beyond it. That lossless packets take from the pool at all was seen by one
  slow test about something else.
- **The watchdog.** The shipping one need never begin or stop discarding. Any paused queue could count as stuck. Probes
  could go round twice, or for ever. Only the campaign noticed when `break_cycle` did nothing. A mend from
  [010](010-watchdog.md), that a pass does not restart the count, could be taken out again, though its seeds were kept.
- **Links.** A port could take its link for up when it was down, hear frames meanwhile, or obey a pause from before.
- **The transport.** A sender's crash could do nothing at all. Selective repeat could ignore its window, or hide every
  loss from its scheme. A slow receiver's buffer need have no end.
- **`check`** could pass a pause that ends before it begins, a failed message under a delivered one's number, and a drop
  excused by a path that had since come back. Nothing read the rows that it prints.
- **`post`.** Messages could share an id. A receiver could take a letter from a sender that had used its number twice,
  and a sender with an old disk could be told that a letter it had given up was delivered. Windows and resend times
  were not tested.

125 tests close them. Most are in `model/src/stories/`, where a test plays all of one node's neighbours and reads what
it sends, as `"1 pause, 701 resume, 707 pause"`. Those take under a second in all. Their figures were worked out from
the documents and the settings, not copied from a run. Five failed at first, each by the test's fault: an advert or a
repeated pause that I had not reckoned with, and a tie.

**No mutant showed a wrong result.** One showed a dead condition in `nic/intake.rs`, which is gone. Writing the
stories showed that under `drop` a host does give up on its link, which docs/faults.md denied.

## The 28 that remain

| | Which |
|---|---|
| 10 are equivalent | Four move the end of the search for the densest frame, which lies well within it. `>=` where equal cannot happen or does the same (4). A condition that is asked again below it. `^` for `\|` on separate bits |
| 11 cost only time or memory | The receiver's fast path off; a capacity hint; a spare alarm; an empty annex; slices, probes, deliveries or couriers kept for longer (4); a journal rewritten sooner (2); a repeated `ack` written down |
| 4 change what no document fixes | Ties at one instant (2); another hash for a new path; one needless advert |
| 1 is caught by a test that is no judge | The hops in an ACK, by Swift's |
| 2 are gaps | `post`'s `sync_dir` may do nothing, which only a real loss of power can show. A request for credit may take another path after one repeat and not two |

## What I got wrong, and left out

I first ran `post`'s socket tests early, since they take almost no CPU. But they fail by waiting two minutes, and held up
every job. They now come last.

Not mutated: schemes, credit's grants and requests, the NIC's main loop, routing tables, `post`'s sockets and protocol,
and the cluster. cargo-mutants changes operators and whole bodies, but no number and no single statement.
