# Simultaneous saves, and an empty first server

## Saves of one run at the same time

[They lost reruns](bugs/two-saves-at-once-lose-saved-reruns.md). Only the last of these options was built.

| Option | Verdict |
|---|---|
| A lock on the run in the ledger | A paused server outlives its lock, and two histories have two ledgers |
| A save reads back, and merges again before it answers | A save that is killed before that may leave the record that is read |
| A fetch writes a merged record | That record could outlive a deletion that was under way |
| **A fetch and a save merge the reruns of every record that counts** | Chosen. It needs no new format, and covers the records of a disk that returns |

One case is left, from reasoning alone. A record replaces others by their request's id. So if two servers take up one save, and only one try has merged a second save, a third save that has seen only the other try may replace both. No script shows it.

## The test of a first server that begins a new cluster

`a_first_server_that_has_begun_a_new_cluster_…` started a cluster's only first server with an empty folder and a file from before two additions. It then resumed a paused server, and required that the first never answer alone.
It failed once. Commit 68032f7f then held the server's etcd back, so that the test no longer had a server that had answered as a new cluster.

Compare two histories. In one, `cluster setup` has written the file, and the server starts for the first time. In the other, the cluster has grown, the disk is lost, the file is that same one, and no call from the others has arrived yet.
The file, the folder, the command and the messages received are the same. The manual requires an answer in the first history, so the server answers after some finite time. It does the same in the second whenever the others take longer than that.
The earlier test therefore passed only if the third server's call beat etcd's start. No program that keeps the documented first start can ensure that.

| Option | Why not |
|---|---|
| An empty server waits some seconds for a call | The test would mostly pass, and a longer pause would give the same wrong answer |
| A server notes its first start in its file | It would pass that test, which copies the file after that start. It does nothing for a read-only file or for the one from `cluster setup`, which are the files that lack `[[added]]` |
| A cluster's first start needs a flag or a command of its own | It is the only complete fix. It breaks the documented start of a new cluster, as [journal 640](640-the-leads-and-admitted-limits-of-the-servers.md) found, and was not built |

The answer is wrong all the same, so it became a known issue, whose script showed it without a race. [Journal 940](940-a-first-start-is-an-act-of-its-own.md) has the fix.

Each order of the race now has a test.

| Test | Order |
|---|---|
| `a_first_server_that_has_begun_a_new_cluster_…` | Its etcd runs, and it answers alone before the third server is resumed. Once it has stored the later list, it must not answer until it has caught up |
| `an_empty_first_server_that_is_called_as_it_starts_never_answers_alone` | The call comes before its etcd runs. It must never answer alone |
