# Varied settings in Python's results

A cell of a frame must outlast sorting, grouping and Parquet, so it must be a plain number, flag or string, of one type with the rest of its column.
`set` must also tell the count 4 from the host `"4"`, and both may be in one column.

| Option | Outcome |
|---|---|
| Objects of mixed types, and strings that carry their value | This was commit e121eefc. pandas can neither sort nor save the first, and drops the value of the second |
| Text everywhere, which `set` reads as `--set` does | Not built. A string would mean one thing in a dict and another in `set`, which [journal 630](630-values-and-forks-in-python.md) ended |
| Read a string as text only if its key takes no strings | Not built. `reads.servers` and `nic.qps` take both |
| pandas' nullable types, for the gaps of a search | Not built. `to_dict` makes `None` of their gaps, and `None` unsets a key |
| **Values, and `toml:` before the text of one that its column cannot hold** | Chosen. A gap is NaN, which `set` skips |

pandas makes floats of counts that are beside a gap, or in a row with a float. `set` therefore takes a whole float as a count.

The wrong guess was that converting the values would be enough. The test that runs every row of a search again showed that
[`advise` stored its values before rounding](bugs/table-of-advise-lacks-the-roundings.md). [The order of the keys](bugs/python-point-with-a-preset-loses-its-buffer.md) matters too.

Only pandas 3.1 was tried. pandas 2 reads a gap among strings from Parquet as `None`, so there such a row needs `dropna()`.

## Leads

| Lead | Outcome |
|---|---|
| `advice` and `answer` give settings as text | [Fixed](bugs/python-row-of-a-search-cannot-be-run-again.md) |
| `tune`'s baseline keeps a Pmax that a Tomahawk lacks | [Fixed](bugs/tune-keeps-a-default-pmax-that-the-chip-lacks.md) |
| A plug-in's fractional default changes | [Fixed](bugs/fractional-default-of-a-plug-in-is-rounded.md) |
| `green_drop_probability` of 0 | [Fixed](bugs/import-refuses-a-marking-probability-of-zero.md) |
| A space in `NCCL_ALGO` | [Fixed](bugs/import-cuts-a-list-of-nccl-at-a-space.md) where the value has its own quotes, and after a semicolon in `nccl.conf`. By the code, `-e "NCCL_ALGO=ring; allreduce:tree"` is still cut |
| `run --cluster --json` after Ctrl-C | [Fixed](bugs/interrupted-run-on-a-cluster-prints-no-json.md). A comparison of designs was not tried |
| Killed sampled runs leave `.staging-*` | [Fixed](bugs/killed-runs-leave-their-scratch-folders.md) |
| An abort under a limit on the address space, the answer of a damaged page, and the silence of `send --wait` | Fixed by other work: [the first](bugs/run-aborts-under-a-limit-on-its-address-space.md), [the second](bugs/serve-repeats-the-answer-of-a-damaged-report.md) and [the third](bugs/send-does-not-say-why-it-waits.md) |
| Sweeps and searches replace each other's table and page in one `--out` | Shown, and left. The latest command [takes over the folder](bugs/refused-search-replaces-the-earlier-table.md) by design. The runs stay, so the earlier command makes its table again |
| A tag such as `=1+1` is bare in `ranks.csv` | Left. It is the user's own tag, and an escape would change it for every other reader |
| Another load redraws the arrivals of a background | Not tried. Both are draws from one distribution, as with another seed, and a change would alter the digests of such scenarios |
| With its own link down, a job outlasts 33 s | Not tried |
