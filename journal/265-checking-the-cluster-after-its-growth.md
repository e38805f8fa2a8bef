# Checking the cluster after its growth

Journals 240 to 246 changed how the cluster batches, schedules, stores and counts its servers. This check was made from outside, with no part in writing that code.
It found one way to lose a saved result, which is fixed, and three faults that cost only time, which are open.
All trials used the tests' build profile, on 32 cores at a load of 100 to 400. None was repeated with the same seed and conditions.

## The loss

A removed server stops at once, and refuses to start again. A removal was accepted as soon as the other servers had *counted* the files that they lacked.
So a second removal could follow before the first one's files had been copied.

1. Start five servers, of which three have full disks.
2. Save a run. It is "saved on 2 machines".
3. Give `remove-server` for both of those at once. Both servers stop, and both commands go on waiting.
4. Make room on the other three. `runs fetch` exits with 3: "no server that is up has a sound copy".

The file was then only in the folders of the removed servers. By the code, a large store that is slow to copy would do in place of the full disks, but no trial showed that.

A removal is now refused while a server that stays lacks files of its share. Files that nobody can get are excused only if the leaving server is away too, so that a lost server can still be removed.
The steps above now refuse the second removal, and the fetch succeeds. `no_server_is_removed_until_the_others_hold_their_shares` tests the rule.
A removed server that went on serving its files until they were copied would be safer still. That is a larger change, and was not built.

## Open, and costing only time

- **Three servers that joined at once over saturated links took over six minutes to settle.** Each had 4 Mb/s, and the store had 60 results of 1 MB. At 1 Gb/s they took under a minute.
  Server 6 joined etcd before server 5 had the list that trusts its certificate. It stayed a learner, which kept server 4 out, and server 5 waited for server 4.
  The likely cause is that `is_early` in `server/member.rs` ignores a server that does not answer in time. All 60 results could be fetched.
- **Of several `remove-server` commands that are given at once, the first may not succeed.** One was still waiting after 200 s, with every file in place.
  `wait_for_copies` waits for as many servers as there were after its own removal.
- **A kill while four servers became three stopped the cluster for over 20 s.** Four commands gave up with exit code 3, and it had settled 30 s after the kill. This happened in one of 35 changes.

## The trials

"Before" is commit 7e5bc9bc. "After" has the cluster's code of 8ead25f5, which has the fix.

| Trial | Before | After |
|---|---|---|
| `scripts/audit` | Seed 2650108, all parts: 70 of 70 checks kept, 104 of 104 forgeries caught | Seed 2650109, the cluster's seven parts: its 26 checks kept |
| The outside check of three servers | Seed 2651, 25 faults: 22 promises kept | Seed 2653, 35 faults: 22 kept |
| The outside checks of sweeps, deletions, late requests and the upgrade from 578639dc | Seed 2652, 32 faults: 18 promises kept | Not repeated |
| The outside check of restored backups | Not run | Seed 2654: 2 promises kept |
| The reproductions of 155 fixed bugs | 150 fixed, and the same 5 as before could not be set up | Not repeated |
| Adding and removing servers under faults | 16 changes: 915 of 915 confirmed runs fetched | 19 changes: 1,124 of 1,124 |

In the last trial each server had a network namespace and a disk of its own, and there were three to five. Four clients did runs, saves, sweeps and sweeps with `--metrics-only`, and a reader asked each server.
During every change another server was killed, lost power, or came back with an old or an empty disk. A worker was usually killed too. Each removed server's folder was deleted as soon as the command had returned.
At the end all servers lost power. Every run was then fetched, checked and compared with the digest of a local run. No reader was ever denied a result.

Sampled runs on a cluster, the limits on a worker's memory and the shedding of requests got no trial of their own.

## The tests that were changed since 85331a00

No fault test has become weaker.

| Test | Change | Finding |
|---|---|---|
| `five_servers_outlive_the_loss_of_two_disks`, `two_of_five_servers_delete_nothing…`, the audit's `five` | `--copies 5` | That is what five servers did before, and the census still needs five. A new test and the part `placed` cover three copies. `two_of_five…` has no such twin |
| The simulation of replicas | Moved, and records pass through `admit` | The same seeds, steps, draws and assertions |
| `a_law_that_misbehaves…` | Another dividend | The test was wrong, since `1 / x` compiles to no division. It expects the same trap |
| `an_impossible_checkpoint…` | The new layout | The same eight cases. The sound one is still accepted, so the others are not refused for their layout |
| The fuzzing of checkpoints | It also forges the recorder's state | The same assertion |
| `a_worker_that_wakes…`, the queue's tests, the tests of invariants | Constructors and names | The same |
| `advise` after interruptions | More assertions | Stricter |
| Six tests of rings and input clocks | Deleted with their code | They injected no fault. A test of the mailboxes checks that each arrival comes once, and that each thread sees the slowest position |
| The known issue of a deleted run that returns | Deleted, and a test added | The old script passes |

Three other changes are worth knowing.

- The test of `describe`'s memory estimate for `llama-70b` is looser. It allowed 0.8 to 1.25 times a packet run's peak, and allows 0.5 to 2 times a fluid run's.
- The schemes' conformance test has 1,000 fixed sequences, in place of new random ones on every run.
- Two tests of jobs that are too large use larger jobs, since the limits rose.
