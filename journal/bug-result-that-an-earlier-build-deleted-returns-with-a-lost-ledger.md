# Open: a result that an earlier build deleted comes back if that build's ledger is lost

## How it showed

A result was deleted while server 3 was down. The folders were left as commit 95afe40e leaves them, with no records, and every `etcd/` was removed. The result was [taken in](bug-results-of-an-earlier-build-are-denied-without-their-ledger.md) and served.

## Cause

That build recorded a deletion nowhere. It removed the ledger's entry and the files that it could reach.

## Fix

None is possible. Server 3 has a file that the others lack, and so it has if the result was saved and the other copy was lost. There the result must be served.

Calling such runs [disputed](../docs/cluster.md#disputed-runs) was weighed, and not tried. It would hide every result of a cluster that has lost two disks. A run of another build cannot be submitted again, so none could be taken back under its id.

## Test

`known-issues/cluster/result-that-an-earlier-build-deleted-returns-with-a-lost-ledger/repro` is expected to fail.

## Cost

None. Deleting the run again removes it for good.
