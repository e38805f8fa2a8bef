# Storing only what cannot be recomputed

A cluster stored every run's tables, even with `--metrics-only` and for searches: 13 MB for a Kestrel run. It stored a scenario twice for each run, and refused one of over 512 KiB.

## Tables

Such a run's bundle now has only its summary and its scenario. A fetch simulates it again, and checks the digest.

| Option | Why it lost |
|---|---|
| No bundle at all, with the scenario in the sweep's file | Every reader of `bundle` would change, and a result would depend on its sweep |
| A worker makes the tables on request | A fetch would need a worker of that build, and would leave a second result |
| The server makes them for a web page | One large run could take the server's memory. The page shows the figures, and has no report |

The cost is that `run --cluster`, if a search has done that very run, simulates it on the user's machine. It says so.

## Scenarios

The scenarios of a sweep differ in a few lines, if only in the seed. So sharing equal texts gained nothing, and 100,000 tiny runs took 390 MB.
Each is now a list of ranges of another text, with the new lines between them. Within a part of 200 runs that text is the first scenario. One of over 32 KiB is a stored file, which the results share too.

zstd with a dictionary would do the same. It lost because the names of parts are hashes, and so must not depend on a compressor's version.

## Figures

| In one server's store | Before | Now |
|---|---|---|
| One run of `kestrel.toml` with `--metrics-only`, and its sweep | 13 MB | 36 kB |
| 100,000 tiny runs that are queued | 390 MB | 48 MB |
