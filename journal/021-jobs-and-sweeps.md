# Jobs: one key for "done before", and cheap to make

## The problem

Sweeps, searches and a cluster all ask whether a run has been done. A wrong yes is a false result. A
worker must also run a stranger's scenario without opening its own files, and a sweep must check 10,000
points before it starts any.

## What a key covers

A job is a resolved scenario and the files that it names. Its key hashes those with the build.

- **The resolved scenario, not the user's words.** `8MB` and `8000kB` are one run. A DCQCN parameter is
  not in HPCC's resolved scenario, so sweeping it runs HPCC once.
- **The build is a hash of sources.** A commit misses uncommitted changes and is absent from a tarball. A
  hash of the binary differs between x86-64 and arm64, which give the same digests. So `build.rs` hashes
  the crates that run and measure, and `Cargo.lock`. It errs towards "different": a new comment in the
  model repeats every run.
- **A result is a file written last.** An interrupted folder has none, and goes on from its checkpoint.

Refusing `..` and absolute paths would have needed a check at every key that names a file. Instead a job's
loader has a sealed shelf of files, and a name that is not on it is an error before any `open`.

## Making 10,000 jobs

CPU time to check the points, on a busy machine, so good to perhaps 30%:

| | CPU | Peak memory |
|---|---|---|
| One point with a 500,000-line flow file (9.7 MB) | 0.63 s | 106 MB |
| 10,000 such points, each loaded afresh | 6,300 s (extrapolated) | |
| The same, sharing the topology and messages, on 4 threads | 44 s | 319 MB |
| The same, loading the first point alone | 39 s | 126 MB |
| 10,000 points of Kestrel | 33 s | 70 MB |

The third row was a wrong guess: all threads missed the empty cache at once, and each parsed the file.
`run` builds from the scenario that it has loaded, so it parses nothing twice. A sweep's run does parse its
own job again, as a worker would.

## Sharing cores

A run could not take on threads once it had begun ([now it can](040-threads-again.md#cores-that-a-run-leaves)). With one core each, 35 runs on 32 cores end with 29 cores
idle. Giving the last three more threads means waiting for cores to come free, so the odd three go
*first*, on all the cores, and single-threaded runs follow. A run gives back the cores that its fabric is
too small to use. This is reasoned, not timed, and does nothing about one scheme being slower than the rest.

## A sweep in the background

There is no daemon. `--detach` starts the same command again in a session of its own. It holds a lock on
the sweep's folder, writes its progress there and looks there for a request to cancel. A lock ends with its
process, so a watcher cannot mistake a reused process id for a live sweep.

The lock of a run folder at first ended only when its file was closed. A test of resuming then found a
finished attempt still "alive": a process that another thread is starting holds a copy of every open
file for a moment. `FolderLock` now unlocks before it closes.
