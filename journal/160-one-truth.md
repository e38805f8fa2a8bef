# One truth: the stores' records

## The problem

Results and deletions were kept twice, in etcd and in the stores, and sweeps only in etcd. About 4,000 lines made the two repair each other,
and 616 of them parsed or rewrote etcd's log and database. Each fix had added a case: unheard stores, eras, absences, renewals, disputed runs.
Five known issues were left. A full etcd stopped the cluster for good, and etcd 3.7 refused one of our flags.

## The design

- A **record** is immutable, and is named by the checksum of its text. It says that a run ended, that a sweep was submitted or cancelled, that something was deleted, or what is in a part of a sweep.
- Each server lists its records in a **feed**, which the others follow. A record is **settled** once most stores have it, on two machines. Only settled records enter the catalog.
- A **read** hears the feeds of most servers, and waits until all that it has found is settled. That is the write-back of Attiya, Bar-Noy and Dolev's register. A write is a local fsync and then a read, so there is one primitive, and requests that arrive together share its round trips.
- The **catalog** is a function of the set of records. The queue is a function of the catalog: a run is wanted if a sweep names it, it has no result, and no failure or deletion has answered that submission.
- etcd holds the leases, and one entry for each run that is being attempted.

`catalog`, `replica` and `server/founding` do no I/O.

## Options, and why they lost

These were weighed on paper. Only the chosen design was built.

| Question | Option | Why not |
|---|---|---|
| Which of two records counts? | The later Lamport time | If every disk is restored and a later one turns up, its old deletion has the higher time, and takes a result that was saved since |
| | The same, with a jump to the wall clock at each founding | A wrong clock then loses a result |
| | A graph of generations, and "later" by descent | Right, but each deletion must carry or find its ancestors |
| | A counter for each key, odd when present | Saving again after a restore reuses the number that a later disk has deleted |
| | **A record replaces the ids that it has seen** | Chosen. It asks no clock, and in doubt it keeps |
| A try that its server writes long after the client has gone on | Refuse it by its date | The date is checked on arrival, and a server can pause after that. So **the client names its request**, and every try has that id. The date stays, for requests that name nothing and for a client that was killed |
| Where is a manifest? | In one file | Files are on two machines, which a majority of five may miss |
| | In the sweep's record | A million runs are 150 MB, to be copied by every cancellation |
| | **In parts of 200 runs, which one record then names** | Chosen. Scenarios are in a file for each part |
| What does etcd hold of a queued run? | An entry, put back after each loss | That is the refill that the plan asked for. It needs a reconciler, and a large sweep can still fill etcd |
| | **Nothing** | Chosen. There is nothing to refill |
| Two results of one run | Whichever is in a store | A result could replace one that had been shown. So etcd's transaction chooses one, and holds its text until the stores have it. If that etcd is lost while one absent server alone has the record, the run is done again, and the later result counts |

## What the simulation found

`replica/simulation.rs` runs 150 seeds of 20,000 steps, on three and on five servers. Servers crash alone and together, lose their disks or get old ones, pause, and are parted. Messages are late or lost.
Clients save and delete runs, and submit, cancel and forget sweeps, while their earlier tries go on. Every answer must be linearizable, and every sweep whole.

It found two faults that the audit and the reproductions had passed.

1. **Seed 9: a sweep without its runs.** A sweep's record could settle on a server before its parts did. That sweep had not been confirmed yet, but it was listed, and one that was submitted again hid its earlier self. A sweep's record now waits for its parts.
2. **Seed 19: a forgotten sweep came back as cancelled.** We had argued that a late try always has an earlier time than any record which has seen another try. That is wrong if the first try succeeds while the second is paused: the times can be equal. Ties now go to the record that has seen more.

| Servers | Changes confirmed | Reads checked | Disks rolled back |
|---|---|---|---|
| 3 | 24,667 | 92,394 | 2,107 |
| 5 | 23,266 | 100,963 | 3,047 |

To see that it can fail, we broke four rules, one at a time.

| Broken on purpose | Caught by |
|---|---|
| A server catches up from one server fewer | three servers, seed 0 |
| A read does not wait for what it found to settle | both sizes, seeds 5 and 12 |
| A request's date is not checked | five servers, seed 10 |
| A writer does not forget what a restarted server held | no seed, but the test that plays that order |

## The outside checks

Each was run once on the build that was merged, which was not a release build, at loads of up to 145 on 32 cores.

| Check | Outcome |
|---|---|
| The audit's parts `cluster` and `crashes`, seed 1602, and `five`, `own_etcd`, `survivor` and `queue`, seed 1603 | All 26 checks of the cluster kept |
| The outside check of the promises, part `cluster`, seed 1602 | 22 kept and none broken, over 31 faults |
| The 26 reproductions of the cluster's earlier bugs | 23 pass, and [three cannot be set up](164-the-tests-that-one-truth-replaced.md#reproductions-that-can-no-longer-be-set-up) |

The first draft had also kept every check of the audit, with seed 1601. It still had the faults that the simulation and [the older tests](161-catching-up.md#the-stores) then found.

## What it costs

The crate went from 13,200 lines to 11,600 without its new simulations and tests. That is less than we had hoped: the catalog, the replica and the readers of earlier versions are new.

The machine was shared, at a load of 60 to 80 on 32 cores, and each figure is one try. The earlier build is a release build and this one is not, so the table shows only that nothing has collapsed.

| 1,000 tiny runs, 3 servers, 8 workers | 578639dc | Now |
|---|---|---|
| The whole command | 26.7 s | 23.8 s |
| The servers' CPU, for a run | 16 ms | 22 ms |
| etcd's CPU, for a run | 23 ms | 20 ms |

A sweep of 100,000 tiny runs was confirmed 65 s after its command began. Each server then used 240 MB of memory, and etcd's database had 124 kB. A search that found nothing took 0.4 s, and cancelling took 4 s.
Its scenarios took 390 MB in each store, since each names its seed. They stay until the sweep is deleted, where etcd used to drop each when its run ended.

- `sweeps/submit` now comes before `sweeps/open`, and they have other fields. Users gain that a sweep is whole or absent.
- A lost etcd forgets the attempts of the runs that were under way, and so their count of crashes.
- A server keeps a listing of every run in memory, and reads every record when it starts.

## What can follow

- **Two or three copies of each result.** Files are already apart from records, and `files_in_use` is the one place that says what a store should hold. Records are small, and can stay on every server.
- **Adding and removing servers.** Quorums are counted in `Replica` alone. A list of members can be a record, with reads and writes on both majorities during a change.
- **Storing only inputs and figures.** A part's file has every scenario, and a result's record has its figures.
- **Shedding load.** Every request waits in `Server::read`, and leases are renewed without it.
