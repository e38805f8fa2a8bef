# One full server left the workers that call it idle

A worker that happened to call a server with a full disk got no run of a new sweep, although the other servers had room. Nothing was lost. [The last check](../1600-the-last-check-from-outside.md) found it, and commit 8e71031c has it too.

A server read a stored file only through its own store, so it first had to copy the sweep's jobs there. That failed, and it answered that there was no job.

A server that cannot keep or read its own copy now reads another server's into memory, and checks its hash. This holds for all that a server reads itself: jobs, outlines, figures and reruns.

A worker keeps to the servers that its file names. One whose file names only the full server now gets its runs, but still cannot save them. The bug's first script used such a file, and so did the first form of the test, so neither could pass. **That case is worse than before,** since other workers no longer get those runs, and it is [fixed later](worker-that-knows-only-a-full-server-holds-its-runs.md) with that script. The test only shows that the run is handed out.
It may be better for a full server to refuse the worker's request with a transient error. That was not tried.

The test is `a_full_server_hands_out_runs_whose_jobs_only_others_hold`.
