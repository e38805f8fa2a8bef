# The live fabric's leads and admitted limits

Each row says whether it was tried on real processes.

## Leads

| Lead | Outcome |
|---|---|
| An `ack` behind a refused `recv` | It lost delivered messages. The window is not short: it lasts while two backups are down. [Fixed](bugs/ack-behind-a-refused-recv-frees-unread-messages.md) |
| A job stopped for good, with no failed message | Shown with a failed clear-to-send, and [fixed](bugs/live-job-stops-for-good-when-a-message-fails.md). The first sighting was not kept, so its cause may have been another |
| A low `nic.base_rtt` | Shown, and [fixed](bugs/low-base-rtt-gives-a-live-fabric-outages.md) |
| A plug-in that fails | Shown, and [fixed](bugs/live-fabric-cannot-take-a-corrected-law.md) |
| `send --wait` gives no reason | Shown, and [fixed](bugs/send-does-not-say-why-it-waits.md) for clients on their NIC's machine |
| Only `nccl.ib_retry_cnt` is set | No bug. The record shows no `nccl.rto`, so jobs use the `nic.rto` that `live up` prints |
| An upgrade leaves out the load | Nine kinds of load were begun with c35146c9, and none was left out. Where it happens, `up` says so and the rows stay. [Journal 520](520-upgrading-a-live-folder-all-or-nothing.md) has the alternatives |
| Swift's pending messages, rows at each `down`, the earlier plan, and a changed address | Fixed earlier ([1](bugs/live-swift-messages-stay-pending-after-an-outage.md), [2](bugs/each-live-down-lists-the-whole-load-again.md), [3](bugs/upgrade-misreads-the-plan-and-ruins-the-fabric.md), [4](bugs/live-up-ignores-a-changed-address-or-silence.md)). The memory of `down` was not measured again |
| `SafeBound` and `slow_link` | By reading, it has taken [links at their slowest](550-links-at-their-slowest.md) since |
| Slow or full disks, and 64 hosts, with the newer settings | Not tried |
| No test holds a scaled fabric to a measuring run | `a_scaled_fabric_runs_exactly_as_a_measuring_run_of_the_smaller_hardware` does. It found no difference |

## Admitted limits

| Limit | Outcome |
|---|---|
| K11, L3: the only leaf that knows is down | The strict form [was built earlier](bugs/rolled-back-nic-serves-while-its-leaf-is-down.md), and its test demands a refusal |
| K11: all of `DIR/nodes` is restored | It only warned, and used a position again. It [now refuses](bugs/restored-nodes-use-inbox-positions-again.md) |
| K11, K38: all of `DIR` is restored or copied | [No program can notice that](bugs/every-disk-that-knew-is-rolled-back-together.md) |
| K38: a collective never fails | [Fixed](bugs/live-job-stops-for-good-when-a-message-fails.md) |
| K38: every copy of an outcome is lost, or is on a machine that was said to be gone | Not run. No reachable byte differs from a history in which the message never arrived, and there it must be sent |
| K39: a dead host holds up a NIC that restarted with its leaf | Seen. All that the NIC can read is the same if those nodes' machines were rolled back, and only the dead host knows. To serve would be a wrong answer there, so it waits |
| K39: the same before its first message | Shown, and [since fixed](bugs/unused-nic-waits-for-a-dead-host-after-a-restart.md). No fix was built. A leaf would have to prove that it is its node's first process |
| K39: the two cases after an upgrade | Shown, and fixed ([1](bugs/upgraded-fabric-refuses-its-own-nodes-folders.md), [2](bugs/upgrade-strands-a-journal-at-a-former-backup.md)), except for a copy on a third machine |
| K40: the token in clear text, and one token for several fabrics | [Fixed](bugs/listener-on-a-dead-nics-port-gets-the-token.md) for clients that are given the folder. The folders [were made private earlier](bugs/other-users-can-read-a-live-fabrics-messages.md) |
| K40: payloads in clear text | Shown, and [since fixed](bugs/payloads-cross-the-network-in-clear-text.md). No fix was built. It needs TLS on four kinds of connection |
| K48 | Fixed earlier. The tests in `live::clients` cover the variable and the mistyped folder, and `client.py` reads both variables |
| K20: event logs | A restart [no longer holds one in memory](bugs/restart-reads-the-whole-event-log-into-memory.md). It still grows on disk, since it holds the record's rows. Outcomes stay in memory, and `down` reads all rows |
| K20: journals | Unchanged, and not measured. Every key and row must be kept for P5.8 and P5.19, though not necessarily in memory |
