# Leads on Python and plug-ins

An outside trial left these suspicions without a script. Each row says what became of one.

| Lead | Outcome |
|---|---|
| A sweep into a folder of `advise` opens as the old advice with the sweep's metrics | Fixed. `open` goes by the latest command |
| `tune` refuses a range that passes the parameter's maximum once it is scaled | Fixed. The scaled range is cut at the parameter's limits |
| `conformance` gives a law an RTT of 0 | Fixed. A plug-in gets at least 1 ns. Built-in schemes still get 0 |
| Under the fluid engine a hop's `at` is later than `qp->now` | Reproduced, and fixed. For a plug-in, a hop is stamped no later than its first ACK. Built-in schemes keep their figures |
| `check_conformance` fails with `Options::out` | Fixed. Each run has its own folder |
| `table("nodes")` fails for a sweep that varies `name` | Fixed. The varied column is `vary.name`. A varied `coverage` met the same in `metrics` |
| An `out` that is not UTF-8 is refused | Fixed, for `table` too |
| `newly_acked` is not always what the ACK adds to `acked` | The header was wrong, and is corrected. Under selective repeat it counts each packet once, when it is first acknowledged. Built-in schemes get the same |
| After faults `ack->sent` falls, and `acked` passes what `on_sent` has reported | Not tried, and open. Built-in schemes get the same counts |
| `run(cluster=..., resume=True)` is refused | The library refuses that on purpose, and the call goes on without `resume`. docs/python.md says so |
| A dict cannot have the key `"storage.read_p99"` | Left. It is refused, as the same quoted key is in a file. A nested dict or `set` takes it |
| A sampled run names whichever failing window ended first | Left. Each diagnosis is true, and the run has no figures in either case |
| `run --cluster --json` prints nothing after Ctrl-C | Left. It exits with 3 and says why, and there are no runs to print |
| `runs fetch ID ID` exits with 3 | Left. Nothing is lost. By the code, `runs delete` counts a repeated id once |
| A download with a flipped bit ends a command with 3 | Left. The damage is caught, and the command can be repeated |
| `runs list nic.qps=1` also lists `nic.qps=16` | Left. It lists too much, and nothing acts on a listing |
| A live fabric cannot take a corrected law | Not tried, and open |
| A plug-in with 100,000 parameters loads slowly | Left. Its time is bounded by the module's 4 MiB and the limit on each call, and it gives no wrong answer |

Reading the package also showed that `advise(survive="link")` had a budget of 400 runs, where the command has 1,200. They are the same now, and no test covers that.
