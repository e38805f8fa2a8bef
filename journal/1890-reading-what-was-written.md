# Reading what was written

Two runs finished and could never be opened: [one delivered over 36 PB](bugs/finished-run-of-over-36-petabytes-cannot-be-read.md), and [one had a long scenario](bugs/large-scenario-makes-its-own-run-unreadable.md).
Both limits had been chosen against forged folders, and never compared with what a valid scenario gives. So I went through each limit of a reader.

| What is read | The most that a run writes | Now |
|---|---|---|
| Times | The clock ends at 2⁶⁴ ps, which is half of 2⁵⁵ ns | 2⁵⁵ |
| One message's or one queue's bytes, rates and delays | 1,000 TB, 128 Tb/s and 1 s | 2⁵⁵ |
| Counts of messages, drops and pauses | 2⁴⁰ messages, or one simulated event each | 2⁵⁵ |
| Totals of bytes and packets, which the fluid model and scale-up domains add up without an event for each | Any | Their type |
| `pause.total_ns`, a sum over ports | 37 ports that are paused for 10⁶ s pass 2⁵⁵ | Its type |
| Numbers of ids | 2⁶² | Their type |
| `scenario.toml` | Many times its inputs | 1 GiB, checked before the folder is made |
| `verdict.json` | 700 bytes for each read of each run | 1 GiB. It lists [1,001 incasts of a run](bugs/many-reads-take-four-times-the-memory-that-was-checked.md) |
| Rows for each byte of a table | About 40 for a perfectly regular one, by arithmetic | 256 |

Three sums over totals now saturate. A run whose payload could pass 2⁶³ bytes is refused, because its totals could not be right. That check allows for `until`, since endless flows with a stop time are common.
It is made when a run is prepared, and not when a scenario is loaded, so that stored scenarios load. The price is that `describe` does not object.

## What I did not choose

- **No limit on any figure.** Every sum of two times in the readers would then need a guard.
- **Refusing a scenario whose resolved form has over 16 MiB.** The folders that exist would stay unreadable.
- **The higher limit only for files inside run folders.** A resolved scenario is copied elsewhere to repeat its run. So it is known by its keys, as elsewhere in the loader.
  A file that only imitates those keys can take up to a hundred times its length to parse. The command then [ends at its limit on memory](1891-one-limit-on-memory.md).

`verdict.json` can still pass 1 GiB with about 1,500 runs of over 1,000 incasts each. It can always be made again from the folders.
