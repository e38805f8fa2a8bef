# Suspected losses, on real servers

The project's own records suspected these, and none had been tried on separate processes. Each was tried once, on loopback, with the fixes of journals [1700](1700-copies-whatever-becomes-of-a-server.md) to [1703](1703-three-rules-for-upgrades.md).

| Suspicion | Trial | Outcome |
|---|---|---|
| Two histories each commit the same runs | Three servers did three runs and saved two. All were restored, did the same three and saved two others. One then got its later disk back | All eight results were listed by every server, and fetched |
| A restore drill shares the real cluster's prefix in a team's etcd | Copies of the stores ran as a second cluster, with a worker, beside a sweep of 60 runs | The sweep ended with 0, and its results were fetched. The drill had none of them |
| With a server down, an unknown id makes `runs fetch` fetch nothing | The id came first, and then last | Both results were fetched each time, with the exit code 3 |
| The real 265ee6e6 is replaced by empty servers | Five servers with two copies of 60 results. Each step waited only for the new `cluster status` | There were 120 copies after every step, which took 0.2 to 2.1 s |
| A paused server keeps the earlier token | `change-token` was given meanwhile | It exited with 3 and named the server. A repeat reached it |

The others were only read.

- A rollback of most disks, and a deletion after a rollback with memory that a server which was left out cannot check, are [what no cluster can know](162-what-no-cluster-can-know.md).
- A lost `store/version.json` makes a server take in bundles that no record names. That adds results with the owner `unknown`, and loses none. Leaving them out could lose those of an upgrade that was still under way.
- A sweep and a search in one `--out` replace each other's table and page. The same build makes either again from its stored runs.

## Fuzzing

The targets for sockets, and those for files that had last run before commit 578639dc, each ran for 100 s on one core of a busy machine, from their seeds and at the optimisation level 1.
None found anything. That is too short to say much, above all of `api`, whose requests do not cover the new calls for tokens. No target forges the answers that `vetting.rs` reads.

| Target | Inputs |
|---|--:|
| `api` | 83 |
| `backups` | 40,294 |
| `bundle` | 261,295 |
| `chakra` | 75,632 |
| `chakra-groups` | 72,802 |
| `checkpoint` | 3,033 |
| `client` | 16,202 |
| `cluster-toml` | 152,486 |
| `datagrams` | 73,796 |
| `fat-tree` | 82,619 |
| `frames` | 13,109 |
| `hpcc-flows` | 45,879 |
| `journal` | 41,101 |
| `live-files` | 1,950 |
| `live-links` | 1,224 |
| `nic` | 258,712 |
| `parquet` | 192,749 |
| `processes` | 2,247 |
| `reference` | 20,970 |
| `simai-topology` | 82,341 |
| `simai-workload` | 71,640 |
| `sizes` | 35,251 |
| `split` | 1,739 |
| `topology` | 83,983 |
