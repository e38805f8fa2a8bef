# Renaming settings without breaking a scenario: aliases are resolved in each layer

## The problem

An outside review tried the words that an RDMA engineer would type. `switch.xoff`, `nic.qps`, `nic.rto` and `rpg_ai_rate` were each answered
with a bare list of keys. `switch.ecn.pmax` was answered with "did you mean `max`?", which is Kmax, so following the advice set the wrong thing.

Renaming the keys is easy. The difficulty is that the old names are in users' scenarios and in every run folder, and that a scenario is made of
layers: a profile, a preset, the file, a variant's `set` table and each `--set`. After the rename, a new profile lies under an old file, which lies
under a new flag, and the later layer must still win.

## The options

This was a choice about meaning and not about speed, so we argued it and did not build the losers.

| Option | Why not, or why |
|---|---|
| Serde's `alias` attribute | Structs are read after the layers are merged. A file's `min` and a flag's `kmin` would both survive the merge, and serde would refuse them as a duplicate, with no way to tell which came later. An attribute also cannot convert a value |
| Rewriting the text of old files | It does nothing for flags, and an error would quote a line that the user never wrote |
| **Rewriting each layer's tree before the merge** | Chosen. A value keeps the location where it was written, and nothing after that step knows about aliases |

One table of aliases drives the reader, the JSON Schema, the reference and the suggestions. Two names for one key in one layer are an error,
because TOML gives keys no order by which one could win.

## NVIDIA's names

NVIDIA's names are aliases too, and our own names stay the ones in resolved scenarios, since `dcqcn-paper`, `hpcc` and `timely` share several of them.
Five of the thirteen would have been misread by a plain rename.

| Name | The trap | What we do |
|---|---|---|
| `dce_tcp_g` | It counts 1024ths, and is the weight of the past. Its default of 1019 is a `gain` of 5/1024 | Convert a whole number, and refuse a fraction |
| `initial_alpha_value` | It counts 1024ths | The same |
| `rate_to_set_on_first_cnp` | Zero turns it off on the NIC. Here it would have cut every sender to the lowest rate | Zero becomes "none" |
| `rpg_byte_reset` | Our sources disagree on whether it counts bytes or units of 64 bytes | Require a unit. The error shows the size that 64-byte units give |
| `clamp_tgt_rate` | It is 0 or 1 | Accept those, and booleans |

A bare number for a time or a rate is refused, and the error shows what to write. `rpg_gd`, `rpg_min_dec_fac` and `clamp_tgt_rate_after_time_inc`
are not modelled. They are accepted at NVIDIA's defaults, which is what the model does, and refused at any other value. `dcqcn-paper` is another
algorithm, so it takes none of these names. No conversion was checked against a NIC.

We did not make `packet.mtu` an alias of `packet.payload`. RoCE's path MTU is the payload, but an Ethernet MTU of 9000 includes headers and would
have been accepted silently. It gets a suggestion instead, as does `fct_p99`, which could mean either a slowdown or a time.

## What it costs elsewhere

Code that compares keys or scenarios as text has to know that two spellings can be equal. We found five such places.

- A sweep refuses a key that is varied twice, and a `--vary` flag replaces the same axis of a sweep file. Both compare `canonical_key`s.
- `tune` replaces its own range with the user's. Otherwise `--vary switch.ecn.min=...` would have been searched beside `kmin`.
- `report` compares runs whose resolved scenarios agree. It now reads them through `canonical_table`.
- `run --resume` compared the bytes of `scenario.toml`. We had not expected this one, and found it by killing a run of the first version. It told the
  user to "give only the folder" when that was what they had done. Text that differs is now resolved again before it is judged.

A resolved scenario of the first version is recognised by its keys ([059](059-settings-mean-what-they-say.md)), so that check runs before aliases are resolved.

## How it was checked

The first version's binary made six runs, among them a three-tier fabric of two speeds that sets the renamed keys, a variant, and the `hpcc-ns3` profile.
Running each `scenario.toml` again gave the same digest. `report`, `check`, `explain` and `export` read those folders, and a report
put an old run beside a new one. A test goes through all 266 keys of that version. The audit and most tests still use the former names, on purpose.
