# 1792: SONiC's watchdog differs by chip

## The problem

We modelled one `drop` and one `forward`, from a design document. SONiC's code has three handlers, and the document matches only one.

## What the sources say

We read sonic-swss at 1ae8941ba and sonic-buildimage at f461166020.

| Handler in `pfcactionhandler.cpp` | Chosen in `orchdaemon.cpp` for | Clears the PFC mask | Drops arrivals |
|---|---|---|---|
| `PfcWdZeroBufferHandler`, and `PfcWdLossyHandler` to forward | NVIDIA and Marvell | Yes | No |
| `PfcWdAclHandler`, and the same to forward | Broadcom without deadlock recovery | Yes | Yes |
| `PfcWdDlrHandler`, or the watchdog in hardware | Broadcom with it | No | No |

Both handlers that drop derive from the one that forwards, so `drop` turns PFC off too. The report had named only `forward`.
SONiC's own test, `test_pfcwd_function.py`, expects NVIDIA's switches to forward what they receive.

A Broadcom switch has deadlock recovery if its configuration sets `sai_pfc_dlr_init_capability`:

| Chip | What the devices' files have | Our preset |
|---|---|---|
| Tomahawk 5 and 6 | 2, in models of Arista, Micas, Nexthop and Nokia | Deadlock recovery |
| Tomahawk 3 | 1 in one model of Dell's, and nothing in the others | Access lists |
| Tomahawk 2 | 1 only under a condition in the templates of one model | Access lists |
| Tomahawk 4 | We found none | Access lists |
| Jericho | 0 | Access lists |

## Decisions

- **The handler follows the preset, and is no setting.** A setting would need a name in every export and import, and SONiC has none.
- **A switch without a preset has access lists,** as before.
- **A port that was pausing sends one XON when PFC is turned off.** A real one may only stop refreshing, which frees its peer within 335 µs at 100 Gb/s. But our pauses need not expire.
- **Credits are left alone.** SONiC has no CBFC, and a promise of room cannot be turned off.

What a chip's deadlock recovery does inside is not public. We assume that it touches only the egress queue, on which SONiC sets it.

## DCQCN's recovery in case 15

The model regains its rate about four times as fast as one measured ConnectX-5, and agrees if `increase_bytes` is 0. We looked for a source that would justify that. Dumps of real NICs' configuration have `RPG_BYTE_RESET` at 32767 beside `RPG_TIME_RESET` at 300, and NVIDIA's tool says that only 0 turns the counter off.
One text of that tool gives its unit as bytes, which would make the model faster still. So the sources support the default, and it is unchanged.
