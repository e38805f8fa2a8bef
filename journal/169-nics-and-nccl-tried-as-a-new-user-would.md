# NICs and NCCL, tried as a new user would

We tried the rules of [148](148-nccls-channels-and-megatrons-buckets.md) to [153](153-the-workload-out-of-the-nic.md) through the command, on drawn cases that had played no part in their design.
The loads were reads, writes, collectives, jobs, background traffic and flow files with dependencies. The schemes were all 13, with PFC, drops or trimming, except that exports had only the two standard ones.

| What was drawn | Cases | Wrong before | Wrong now |
|---|--:|--:|--:|
| Idle links that were made longer, slower, faster or lossy, and added hosts, pods and storage networks. About a third had a fault | 400 | 11 | 0 |
| A spraying NIC on 2 to 8 planes with faults: `check`, delivery and ideal times. Half were repeated on three threads or two processes | 400, and 216 now | 0 | 0 |
| Of those 216, a lossless priority and a plane that dies for good: the run must not wait for a timeout | 72 | 46 | 0 |
| The same NIC and a leaf that keeps crashing, interrupted and resumed on other threads | 20 | Not tried | 0 |
| A job's timers and an outage, in the run, in `rounded.toml` and in the import of the export | 114, and 60 now | 1 | 0 |
| The changelog's settings against the digest of 578639dc. Each run folder of that commit was also reported again, checked and repeated | 74, and 183 others now | 0 | 0 |
| The default out-of-band delay against that of 578639dc, with drawn cables and a flow between every two hosts | 57 | 0 | Not repeated |

## A commit had undone three others

In 46 cases a dead plane cost a lossless QP its timeout, which [152](152-spraying-over-planes.md) says it does not. Commit 8433fb3e was about `explain`, but it also put 20 files back to earlier versions.
It took the tests out with the code, so no test failed. The three commits are restored. We searched the history since 578639dc for files that returned to an earlier content, and found no other loss.

## Idle nodes changed the paths that REPS draws

All 11 cases had REPS and added nodes. A QP's random stream was named by its number in the tables, which depends on the count of nodes. So an idle storage network acted as another seed.
The stream is now named by the host and its QP. Under `nic.base_rtt_per_qp = false` it keeps the former name, so profiles and stored runs keep their digests.
The test is `idle_hosts_do_not_change_the_paths_that_a_nic_draws`.

The figures of `trimming` moved by up to 3%, and those of hardware case 13 did not move. Nodes that take the ids of others, as more leaves in a Clos do, were not tried.

## An export still shortened a job's patience

A job that has the NIC's timers retries every `nic.rto` for all of `nic.give_up_after`. NCCL has only seven retries, and the export kept the timeout. With `nic.give_up_after = "3s"`, the exported job
gave up after 0.54 s. With `nic.rto = "200us"` it gave up after 2 ms. Both runs had survived a flap of 800 ms. The export said so, but the file was still unsafe.

1. **Keep the nearest timeout**, as [149](149-a-jobs-timers.md) did. A lost packet costs what it did in the run, but a job can fail that did not.
2. **Outlast the scenario's own faults.** That keeps both where it can. But an export does not see `--faults`, and a real fabric has flaps that no scenario lists. Not built.
3. **Outlast `nic.give_up_after` (chosen).** For the default of 1 s the timeout is at least 268 ms. A lost packet may then cost far more than in the run, which `rounded.toml` shows.
   A user who wants a short timeout and its risk sets `nccl.rto`.

The test is `an_exported_job_survives_every_flap_that_the_simulated_one_does`.

## What we saw and left

- On a lossless priority, a port that flaps and comes back still cost a timeout in 21 of 40 cases. All ports answer the probe, so the QP cannot tell a loss from a pause. The manual says so. None of the 104 lossy cases waited for one.
- Under `credit`, one message of 300 kB over six planes had a slowdown of 2.5. It waits a round trip for credit, and a receiver grants only the links on which the QP's packets have arrived.
- One job survived an outage that ended between its last retry and its giving up. Its message had waited for its own port, and was sent for the first time when that came back.

## The tests that NCCL's rules changed

| Test | Finding |
|---|---|
| `a_host_that_sends_to_a_crashed_one…` | As strict. Its range has the same width, and moved by the difference between the two timeouts |
| `a_ring_fills_every_plane_alike` | Weaker, because it compared ports only within a host. At 4 × 400G the hosts do differ, so it now also compares all ports at 4 × 100G |
| `clear_to_send_waits…` | Its limits are the same. It leaves out a slice's wait for its own data, which is no wait in a queue |
| `pxn_keeps…` | As strict. It sets the two channels that were the default |
| `nccls_timeout_and_retries_apply_to_jobs_alone` | Stricter, with five cases in place of three |
