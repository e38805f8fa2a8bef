# Imports that misread in silence

Six inputs gave a wrong fabric or load without a word. The rule for each: compute the right result if the file decides it, refuse the file if it cannot be run, and warn only if it has two honest readings.

## The NICs of a GOAL rank

ATLAHS's `--unique-nic` writes a rank for each server and a `nic` for each GPU. We ignored `nic`, so all of a server's traffic shared one link.
ATLAHS's htsim puts a rank's NIC on the node `rank × NICs + nic`, and sends to the same `nic` of the other rank. We now do the same.

A rank's steps must then be on some host, and a dependency between hosts takes the out-of-band delay.

| Option | Outcome |
|---|---|
| Warn, and keep one host | The time stays wrong |
| Keep every step on the host of NIC 0 | Not built. A message of another NIC would pay that delay before it starts and again when it arrives, and one of NIC 0 would not |
| Put each `cpu` and each receive at its own NIC | Chosen. Two NICs side by side give exactly the times of one alone |

Later versions of ATLAHS guess from the counts of ranks, CPUs and NICs whether `nic` names a separate node. We do not guess. `flows.hosts_per_rank = 1` gives the other reading.
A stored run lacks that key, and is read with 1, as it ran.

## The others

| Input | Now | Why |
|---|---|---|
| A management switch whose name has no `oob` or `mgmt` | It is left out | A switch's `eth0` is no data port. The network at the far end goes whole, if it serves at least as many such ports as it has switches. A rule by single switches would have missed a second management switch that serves only hosts. A leaf that serves another's `eth0` in band stays, with a note |
| A class with PFC in a priority group without headroom | It is lossy, with a note | The switch sends no pause for it. RoCE must stay on that class, although another is still lossless |
| A WRED profile without `wred_green_enable` | It does not mark, with a note | The field is false by default, and an explicit false was read so already |
| Flows of ns3-rdma | They are refused | Their size needs a payload size from another file, and they have a stop time. A large fourth field alone is no proof, since a generator may count HPCC's ports beyond 65,535. So every record's fifth field must also be below its sixth. If only that holds, a flow of 1 byte at 2 s is possible too, and it gets a warning. A stored run still opens |
| Links or flows beyond the count | They are left out, with a warning | ns-3 and SimAI ignore them, HPCC's own files rely on that, and one generator of SimAI's miscounted. The file cannot say which was meant |

We gave each changed reader its sample as other tools save it: 147 variants of seven files, with other line ends, encodings, marks and spacing. None was misread.
Most of them refuse lines that end in a bare carriage return, which we left so.

## Leads of [the testers](133-the-testers-leads.md)

- **A plain archive with a gzipped one joined to it** ran as a smaller job. Fixed: both are read, and other bytes after an archive are refused (`archives_that_were_joined_give_the_ranks_of_all`).
- **Empty packets in a capture** were loss probes and keepalives. They were shown as SENDs with the next packet's PSN, so as retransmissions that never happened. Fixed: they have an opcode of their own (`a_probe_is_not_shown_as_a_packet_of_a_message`).
- **A capture lacks frames in flight** at the end of a run. It is neither wrong nor a loss: the capture ends with the run, no figure is made from it, and its page now says so.
- **Exports that came back different** had two causes that were fixed before. We drew 40 more stars with data on the priority of trimmed packets. Of the 39 that could be exported, none was refused and 2 came back different, because a busy lossless priority did not count against `link_share`. Fixed, and all 39 keep their digests (`a_busy_lossless_priority_counts_against_the_share_of_trimmed_packets`).
- **`link_share` with `nic.ack_priority`** is no wrong answer. A real NIC sends ACKs on their data's priority, so the ACKs' queue is idle and the import gives the share that the files really yield, 0.40 for 0.25 in one star. The export reports both settings as inexpressible.
- **Headroom by cable is not rounded to cells.** It is neither: the file has the simulated size to the byte, as for `"auto"`, and the chip rounds it up by less than a cell, which cannot lose a packet. The table of roundings claimed otherwise, and is corrected.
