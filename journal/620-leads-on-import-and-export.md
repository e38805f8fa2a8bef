# Leads on the import and the export

An outside trial left these leads, which had no script.

| Lead | Outcome |
|---|---|
| A line of NCCL's log that ends in Ray's `[repeated 7x across cluster]` stopped the import | Fixed, with a test |
| Lists with `key` and `value` were refused | They are read, with a test |
| `os.environ["NCCL_IB_TC"] = "106"` was refused as of no known kind | The file is taken, and a note gives the line. The value is not read |
| The import took 60 B of headers off an MTU | Linux's `iboe_get_mtu` takes off six headers, which make 96 B. Fixed, with a test |
| An NVIDIA switch without a preset lost its shared headroom from its pool | Fixed, with a test |
| Every reader ran on a binary file before its size or its NUL bytes were looked at | That check comes first. The time was not measured |
| NVUE gets `bw-percent 0` for idle classes, and its own class for each priority | Not examined |
| `mlxconfig.sh` sets `_P2` if `servers.nics` exceeds `gpus` | Not examined |
| The export calls `nic.rto` not configurable | Not examined |
| Large management networks stay in the fabric, and `link_share` differs after an export with `nic.ack_priority` | Not tried |
