# Leads on files, exports and tiers

| Lead or admitted fault | Outcome |
|---|---|
| A warning names `switch.headroom` where a tier's key is in force | [Fixed](bugs/warning-names-a-headroom-key-that-the-tier-overrules.md) |
| A tier's `shared_headroom = "none"` keeps the pool of `[switch]` | Left, since `"none"` means unset everywhere. The run warns of that pool, and `"auto"` gives the tier enough. The manual says so |
| A slow receiver's cells, the cells of a full queue, and `time_to_drain_buffers` behind a slow link | By the code, all three were fixed before |
| `describe` leaves out relays | [Fixed](bugs/describe-leaves-out-the-legs-to-relays.md) |
| A suspended transfer of a collective outlasts `nic.give_up_after` | The manual was wrong, and is corrected |
| `hpcc-fct` of a sprayed message | [Fixed](bugs/hpcc-fct-gives-a-sprayed-message-a-slowdown-under-one.md) |
| Joined flow files of HPCC | [They get a warning](bugs/joined-hpcc-flow-files-lose-flows-in-silence.md) |
| A CSV with a number as its title, or a space after a quote | [Fixed](bugs/csv-with-a-number-for-a-title-is-refused.md) |
| `${X-106}` | [Fixed](bugs/script-default-replaces-an-empty-variable.md) |
| The files of sweeps and clusters have their own reader | [Fixed](bugs/sweep-file-in-utf-16-is-refused.md) |
| `_P2` for NICs with one port | [Fixed](bugs/firmware-script-sets-a-port-that-the-nic-lacks.md), against a stand-in for `mlxconfig` |
| NVUE's `bw-percent 0`, and a class for each priority | Not settled. NVIDIA's sources disagree or are silent, and we have no switch. An idle class gets 0 only if the weights in use, in lowest terms, leave no room for 1% |
| K33: large management networks, and a switch with only `eth0` ports | Not changed. The cables look like those of a fabric that is managed in band, or of a storage network. The notes name such switches, and `function="oob"` settles it |
| K33: `link_share` after an export with `nic.ack_priority` | No wrong answer, as [journal 155](155-imports-that-misread-in-silence.md) shows |
| K49: a CSV that is cut between two rows | It is the same file as a shorter one, so no reader can tell |
| K49: a file system without locks | Not tried, for want of one |
| K31: `calibrate` on two servers | Still open, with no attempt beyond [journal 650](650-what-a-log-determines.md) |
