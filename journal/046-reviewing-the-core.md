# Reviewing the core: a run that never ended, and one that was given up for lost

## The problem

`model`, `engine`, `scenario`, `records`, `check`, `export` and `validation` had been written quickly, and then made fast. I read their source as a new maintainer
would, looking first for a wrong answer, a hang or lost data. I found no wrong figure and no lost data, and two runs that did not end as they should.

## A stalled schedule could run for ever

A GOAL receive from any source can take the message that a later receive needed. The run was `stalled` only once no node had any event left. A node that pauses its
peers for ever always has one, so with such a fault on a bystander, a run of two messages was still going when I stopped it after 10 s. No test had ever stalled a run.

| Option | |
|---|---|
| Stop when no packet has moved for some time | Wrong. A chain of failures passes from host to host by notices alone, for as long as it likes |
| Look for notices in every tray and socket | Exact, but each placement would need its own way |
| **Each host says whether it only waits, and how many notices it has read** | Chosen (`ab92cb7`). If all busy hosts wait, and none has had news for longer than a notice takes, none ever will |

That run now ends at 87.6 ms of fabric time. The wait also covers a retransmission timeout, so that runs which stalled before still end at the same stop with the same digest.
It costs two counts in each census, and nothing for a packet. A stall with every message delivered also used to have no diagnosis, and now has one.

## Short cables made processes seem lost

Busy processes stride to the next stop without a word to the launcher, which takes 30 s of silence for a lost process. The first stretch always counts as busy.
With cables of no length that is a hundred thousand windows or more. This was known as "very slow", but it is worse. For 32 hosts, 12 switches and a 64 kB all-reduce, with a process for each node, on a heavily loaded machine:

| | 800 Gb/s | 3,200 Gb/s |
|---|---|---|
| Before | finished in 25 s | `process_lost` after three attempts and 100 s |
| A stride is at most 256 windows, and idle time after it is skipped (`b7eaf47`) | not timed | finished in 1.7 s, with one thread's digest |

A longer patience would only have moved the limit, and delayed the notice of a real loss. Cables of 1 µs have 100 windows between stops, so nothing changes for them.
A fabric that stays busy is as slow as it was: with a notice delay of 5 ns, one took 137 s on 5 processes (149 s before) and 1.4 s on one thread. `run` now warns when the window is under 100 ns.

## The rings, under Miri

`threads/ring.rs` is the only unsafe code in these crates besides one prefetch, and [040](040-threads-again.md) says why it is not a library's. Its tests pass under Miri on 32 seeds.
With the writer's `Release` made `Relaxed`, Miri reports a data race, so those tests can fail. It stays. The command is at the top of the file.

## For the reader

- **Files with several ideas** were split: `node.rs`, `fabric.rs` and `tap.rs` in `model`, `conductor.rs`, `lib.rs` and `shard/mod.rs` in `engine`, `file.rs` and `layers.rs` in `scenario`.
  That broke the engine's circle of imports through the conductor, and cut the model's from 44 files to 11.
- **Names that could not be guessed**: `dock`, `hold` and `petition` are now `unpacker`, `packer` and `requests`, and a `hand` is a `stepper`. `Shelf`, `Intake` and `Crew` each named two things.
  The words that the journal already uses, such as foreman and band, stay, and [ARCHITECTURE.md](../ARCHITECTURE.md) has a glossary.
- **Said twice**: a team's timings, how sizes and durations are read, the limit on message ids, and whom a band hears from.
- `placement` in a summary now counts the threads that a run took on.

## What it cost

Instructions on one thread for a cut-down Kestrel of 4.3 million transmissions, counted by `valgrind --tool=cachegrind`. Both builds are the release profile of a program that only loads and runs it.

| | Before | After |
|---|--:|--:|
| `dcqcn` | 3,284.6 M | 3,283.0 M |
| `hpcc` | 3,353.6 M | 3,350.7 M |

Kestrel and six small shipped scenarios keep their digests. So did 288 of 289 random ones, each on 2 to 4 threads and on 2 to 5 processes.
The other agreed on threads, but ran out of time on processes. It is the slow one above, and the one of its two schemes that I ran to the end agreed.

## Left alone

- **The circle that remains in `model`.** A fabric holds its loads, loads make messages for a fabric, and records and packets name messages. Breaking it would take several files of one type each.
- **`Clos` and `Star` repeat three fields.** Serde forgets where a value was written when it flattens, and errors would lose their line.
- **The two DCQCNs have parameters of the same names**, with other meanings and defaults. The two importers share only a signature. The tests of `check` and `report` each fill in a blank `PortRow`, and sharing that would take a crate.
- **`Placement::Rota` is still public**, since the engine's tests use it from outside, but it is hidden from the documents.
- **Bare integers in `records` and `check`.** They must not depend on the model, and every name ends in its unit.
- **Random distributions and the Feistel shuffle are written by hand.** A library may change them between versions, and every digest with them.
- **Two pools of packets**, `spares.rs` and `reuse.rs`. One serves the packet loop, and the other serde, which cannot be handed a pool.

I did not read the tests line by line. I only made sure that each has something that can fail.
