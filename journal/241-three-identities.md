# The build, the measuring and the protocol

## The problem

One hash named a build. It covered the model, but also the verdict, the searches, the cluster and the whole of `Cargo.lock`. So any release made every stored result useless.
In a stress test, a rolling upgrade failed all 502 queued runs. A client of 578639dc was told `422 missing field parts`.

## The design

| Identity | Covers | If it differs |
|---|---|---|
| Build | `model`, `records`, `scenario`, `engine`, `fluid` and `sampled`, without files of tests and lines of comments, and the libraries that those need | Nothing is reused |
| Measuring | `check`, `measure`, `explain` and two files of `study` | The figures are taken again from the tables |
| Protocol | A number that is raised by hand | The request is refused, with the cluster's three identities |

`BUILD` kept its name and its place in keys and summaries, so resuming, comparing and checkpoints did not change.

| Question | Option | Why it lost |
|---|---|---|
| What is in the build? | Leave out the engine's threads and processes, which must not change a result | A fix of a bug there does change one, and checkpoints depend on them |
| | Follow the crates' dependencies | `sampled` uses `measure`, so the two identities would be one again |
| Runs that another build has queued | Wait for a worker of that build | After an upgrade there is none |
| | Let the new build do only those | The sweep's rows would be of two builds, and nothing would say so |
| | **The servers submit the sweep again, whole** | Chosen. Its finished runs are simulated again |
| Figures of other measuring, on a cluster | The client fetches the tables and measures | A result without tables would be simulated on a laptop |
| | Queue the run again and replace its result | A confirmed result would be denied meanwhile |
| | **A job of its own, with the old bundle for an input** | Chosen. The servers need to know nothing of it, but such runs are listed twice |

## What is left

- Runs of two builds are not compared, even where both would give one digest. Only doing them again could show that.
- A sampled run's windows are measured while it is simulated. So sweeps and searches simulate it again if the measuring changes. A folder that `run` fetches or resumes keeps the earlier figures of its windows.
- Runs that 578639dc has queued still fail at the upgrade, since its store has no scenarios.
