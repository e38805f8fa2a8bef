# Reading the upper crates as a new maintainer

## The problem

`report`, `study`, `cli`, `web`, `live`, `post`, `cluster` and the scripts had been tested much more than they had been read. I read them for wrong
answers first, and for structure second. Of the tests and the pages' scripts I read only a part.

## Wrong answers

I saw each of the first four happen before I mended it. All now have a test.

| What | Cause | Mended in |
|---|---|---|
| Runs with different `--faults` files shared a verdict. It said "dcqcn beats hpcc" when only `hpcc` had lost a host for 5 ms | Files were compared only if a table named them, and `fault_file` is in none. Now every input in the folder is | `b3fd9cd` |
| `explain DIR` ranked reads of 8 KiB against reads of 256 KiB | It took "in one folder" for "comparable" | `af3da03` |
| So did `run --resume DIR`, which also wrote that over `verdict.json` | It handed in all the folder's runs as if one command had made them | `af3da03` |
| On a long run, an incast was blamed partly on messages that had failed over 2 ms before | See below | `e195553` |
| A sweep without `--verdicts` left an earlier sweep's `verdicts.json` beside its own table | Nothing removed it | `16e7353` |

The first three had one root. The rule for what may be compared was a function that added runs to a list, and a caller could skip it or fill the list first.
It now sorts any runs into groups, and `explain` gives each group its own verdict.

The fourth is from [039](039-a-flat-report.md). The records do not say when a message failed, so it counts as under way until the next on its connection is acknowledged.
A long run is read a stretch at a time, and that next message was in no later stretch. The test that held and streamed tables agree had no failures in it.

| Option | Against |
|---|---|
| Record when a message fails | It changes a table that other tools read, and leaves old folders wrong. Rejected on paper |
| Never blame a message that failed | The traffic in a deadlock often does fail. Rejected on paper |
| **Keep each message that follows a failure in every stretch** | One more pass over the messages, only if some were not acknowledged. Built |

## Smaller things

- **A command that followed a sweep could wait for ever after `--last-survivor`,** which the audit found. It asks for changes after a revision of the ledger, and a ledger from an older disk
  uses its revisions again. With one server put back to a copy, the old build still waited 20 s after its run had ended. The command now reads the sweep afresh if the revision
  has gone back, or if nothing is queued or running and it still waits (`3279e22`).
- **A run that ended just as its sweep was killed was done again,** which the audit also found. It is now measured instead (`5aaf7e3`).
- **An etcd that could not start was restarted every 1.5 s for ever.** After three failures it now rests, for up to 10 s, and every command says what to do (`12fcfa8`).
  A longer rest would be quieter, but the trouble may pass, and work must then resume within 15 s. A rejoin never waits for the rest.
- **A worker's runs had small pages** ([035](035-allocator-and-builds.md)), and so had a detached sweep. Both now get huge ones (`f069f68`). I timed `run --threads 1` both ways, three times each, on a very busy machine.
  The ranges overlap, so the evidence for a gain is still 035's. The cost is plain:

  | | Small pages | Huge pages |
  |---|---|---|
  | About a sixteenth of Kestrel, `hpcc`: CPU, s | 11.9, 12.8, 12.8 | 10.9, 11.4, 12.7 |
  | Its peak memory, MB | 127 to 131 | 167 to 169 |
  | An incast on 9 hosts: peak memory, MB | 47 | 76 |

## Structure

- No crate depended upwards, and none had a dependency that it did not use. A test now holds them to the table in `ARCHITECTURE.md`.
- Modules used each other in five places: `verdict` and `render`; the cluster's store and its links; nine files of `cli`; a live node and its status; a worker's child and its checkpoints. What they shared has moved out.
  `cli`'s list of commands and `completions` still name each other, as they must.
- Dead, but for tests: a runner's `fetch`, a post office's callback for waking its NIC, and `Verdict::standing`.
- Written more than once: finding the runs in a folder (four times), a node's neighbours, an attempt's outcome in words, and sending a signal in tests (five times).
- `study`'s `Bench` read as a benchmark, and is now `Rounds`. Our Python has a format and lints.

## Left alone

- **A search of 100,000 runs that finds nothing takes 5 s.** I guessed that larger pages would help. On a bare etcd, reading such an index took 2.3 s of its CPU
  in pages of 5,000, 1.8 to 2.1 s in pages of 25,000, and 2.0 s in one. So the cost is for each entry, and only a copy of the index in every server would remove it.
  That is memory and a second watch, for a rare question. At this rate a search would pass its 20 s deadline at about 400,000 runs.
- **[The longest log](037-the-longest-log.md) has a gap,** which `docs/cluster.md` admits: a server that is half-way through rejoining is not compared, but may still have a vote.
  Holding it back loses a result if it alone has it. Comparing it can stop the cluster for good, if it is a learner. Either needs an unnoticed old disk at the same moment.
- **Runs of different builds are compared** if their versions are the same, since a summary names only the version.
- **A message that fails as the last on its connection** still counts as under way until the run ends.
- **`tune` scores a run that broke a promise** like any other. Its closing verdict says so if the winner did.
- **Several crates write a file whole or not at all, each in a few lines of its own.** They differ in who may read it and whether the folder is synced, and `tempfile` does the work.
- **The post office's names** (`clerk`, `courier`, `counter`) are one metaphor, kept throughout. Each crate's first comment explains them instead.
- Completions were tried by hand in zsh and fish, and work. The tests run only bash's, to spare everyone two more shells.
