# NCCL's lists, and which scheme a NIC runs

**`NCCL_PROTO`.** The import dropped `^LL128` with a note, and applied `allreduce:LL` to every collective. `nccl.proto` now takes NCCL's own syntax (`tuning/cost_model.cc`), and holds a set of protocols for each collective.
The three former values are lists of one, so scenarios need no change. A table of sets in TOML would have been a second syntax to learn and to translate.

**`NCCL_ALGO`** has the same parser. Only an all-reduce has two modelled algorithms, so `nccl.algo` stays as it is. Where a list allows only NVLS, CollNet or PAT, the import says that the tuner chooses.

A shell ends an unquoted value at a semicolon, and `nccl.conf` does not. The import reads the whole line if a collective and a colon follow the semicolon, which no command looks like. The export quotes such a list.
A list that NCCL would refuse is refused.

**`ROCE_CC_LEGACY_DCQCN`.** A NIC with this off may ignore DCQCN's parameters. The export now turns it on and `USER_PROGRAMMABLE_CC` off, where the NIC has them. The import warns of either from the same table.

## Leads of [journal 133](133-the-testers-leads.md)

We judged both from the code, and ran neither.

- *An export does not round headroom by cable to cells.* The chip rounds it up by under one cell, so it has no less than was simulated. The manual says so. This is neither a wrong answer nor a loss.
- *With `nic.ack_priority`, `link_share` came back too high.* The export warns that no NIC has that setting. The ACKs' class is then idle on hardware, so trimmed packets do get the larger share that the import finds.
