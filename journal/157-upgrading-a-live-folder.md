# Upgrading a live fabric's folder

Folders of commit 95afe40e were refused, although they hold clients' messages. The cause was wider than that one version. `plan` and `workloads` are the model's own structures in an encoding without field names,
so any new setting makes every earlier folder unreadable. Those of 578639dc were about to go the same way.

## The plan

| Option | Outcome |
|---|---|
| Keep each version's structures | Thousands of lines for each version, and more with every setting |
| Store only the scenario, and let each process load it | Every node and every `status` would parse the flow files |
| Keep the model's data as a cache of one build | Chosen. Another build works it out again from the resolved scenario, which the folder had already for its record |

What does not follow from the scenario is small: the id, the pace, the silence, the layout and the token. It now comes first in `plan`. In the earlier files it came after the model's data, whose length nothing gives.
The reader takes the longest end of the file that decodes as exactly those fields, with a machine for each node. `fabric.json` would not do, since it lacks the pace and says nothing of machines without nodes.

The cost is that nodes of two builds never run together, even if they could. `up` and `restart` refuse, and say what to do. The hash of the options is worked out again too, so that all upgraded machines agree on it.
The original scenario gives another hash once a default has changed, so `up` must then be given only `--dir`.
Their id no longer contains it. So if every machine of an upgraded fabric loses all but `DIR/nodes`, those folders are refused as another fabric's, as they always are on one machine.

## The nodes' files of 95afe40e

| What changed | The upgrade |
|---|---|
| An epoch has 10^11 LSNs, not 10^9 | Each keeps its epoch and its place, in journals and at leaves |
| A stream's history is a BLAKE3 chain, not a CRC chain | It cannot be computed again, since the receiver has freed payloads. It becomes a value that matches any other, and the chain starts again with the next message. Counts still expose an old disk. Keeping CRCs for old streams does not work, because a stream's first message must follow the empty hash of both formats |
| A key has a hash of its payload, not a CRC | The key keeps its CRC, so a repeated `send` is still recognised, and other bytes are still refused |
| Backups are chosen otherwise | Each new backup gets the latest copy on its machine. Keeping the old choice would have kept a host's every copy on one machine, and a replaced machine would have chosen differently |
| A leaf's file has the fabric's id, and all its hosts | It is rewritten |
| A new kind of incident took the number of a storm | Event logs are rewritten. Without that, storms read as slow cycles |

A journal is converted whenever it is read, so an old copy that is put back later still counts. The other steps can be repeated, and the plan is written last.

If a host's own disk is lost, and its latest copy is only at a former backup on another machine, the NIC refuses to serve, because its leaf knows of more. Copying that `backup-HOST` to one of its new backups mends it.

## Tests

`crates/cli/tests/cli/live/upgrade.rs` starts folders that both versions wrote, of 15 and 18 kB. They hold acknowledged, unread, failed and pending messages, in snapshots and in entries, with a load, a storm, a scale and two machines.
Event logs still hold the model's records in its own encoding, and these tests fail if a change to those makes the fixtures unreadable.
