# Outside checks of the fixes since 265ee6e6

Testers who had written none of the code had the promises, the known bugs and the real programs. Each find has a script with a control. The load average was often over 100, and reached 470, so no delay was counted without a cause in the code.

## Before the fixes

Three checks of 265ee6e6 covered the core, the clients and the operator's tools, for 30 to 40 minutes each. They found 29 bugs that the lists lacked, and all are fixed.
The records of clients held: about 49,000 messages of a live fabric, a cluster under 23 faults, and 69 promises under 159 faults.

## After the fixes

| Changes | Finds | New since 265ee6e6 | Still open |
|---|--:|--:|--:|
| The packet engine | 5 | 3 | 0 |
| Servers and upgrades | 5 | 3 | 3 |
| The live fabric | 9 | 2 | 4 |
| The queue and workers | 4 | 4 | 0 |
| Verdicts and searches | 4 | 3 | 1 |
| Estimates | 3 | 1 | 2 |
| Imports, calibration and memory | 5 | 3 | 2 |

So the fixes brought 19 bugs of their own. Their second fixes have had no outside check.

## The scripts of the known bugs

Of the 157 scripts, 155 pass on the first fixes together. One is open, [for want of a safe fix](1704-a-deletion-that-no-disk-can-order.md). One expects `remove-server` to succeed while the team's etcd still takes the removed certificate, which it now refuses to do.
A second reader found the test that replaces it at least as strict.
Three scripts on memory pass because their runs are refused.

The 432 scripts of earlier fixes showed two more faults, which are fixed: [kills by another program](bugs/runs-that-another-program-kills-for-memory-fail.md), and [a nested scenario in `serve`](bugs/serve-overflows-its-stack-on-a-nested-scenario.md).
One fails alike with 265ee6e6 and with its own control, since it demands a digest of 578639dc. Two need a release build of the library or a later etcd.
One cannot make a worker choose a given server, probably because clients now ask every server for revoked certificates.

## What the first full run of the tests showed

Each change had been tested only under the default profile. Eleven tests failed under `ideal`, most because that profile has never been validated, so that its estimates are now always unsure. Two more ran out of time at a load of 350.
