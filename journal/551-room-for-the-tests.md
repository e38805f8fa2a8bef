# Room for the tests

## The problem

A run of CI failed with 30 or more tests of the cluster, very probably because its disk was full. The test build took 19 GB, and the tests about 10 GB more.

## What was tried

| Change | Effect |
|---|---|
| No incremental state, and no debugging information | The build, with the lints, the documents and Python's packages, takes 5.1 GB |
| All 32 cores run tests | Temporary files peaked at 13.3 GB, while the cluster's tests ran. That is about 400 MB for each test, and etcd allocates its logs in advance |
| At most 18 tests at once | Chosen. It also makes the room independent of the number of cores |

A panic still names its line without debugging information. Only backtraces lose theirs.

## Expected failures

A script that crashed, timed out or could not be set up had counted as a bug that was still there. Now only its exit code 1 counts. Scripts that need a race or an earlier release cannot meet that rule on every machine, so they run only on request.
