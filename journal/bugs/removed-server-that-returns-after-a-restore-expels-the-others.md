# A server that returned after a restore expelled the working ones

## How it showed

An outside trial of the operator's tools found it. Two new servers had replaced two old ones, and then failed. The operator restored the old ones and saved results. When the new ones came back, the old ones exited as removed, with the only copies of a third of those results.

## Cause

A server took up any list with a higher version, although a restored cluster counts versions from the old number again.

## Fix

A server does not take up a list that has a server which its own has removed. While it works with a majority, neither does it take one that lacks a server which is not leaving. It then proposes its own servers under a version that is later than both, and every server takes that up. If the other list did follow from its own, the vote fails, and it takes that list once it has lost its majority.

[Journal 640](../640-the-leads-and-admitted-limits-of-the-servers.md) has the other options, and what is left.

## Test

`a_list_from_before_a_restore_removes_no_server_that_is_working` in `crates/cli/tests/cli/cluster/resizing/lists.rs`.

## Cost

A server that has missed a whole removal within 5 s learns of it up to 5 s later.
