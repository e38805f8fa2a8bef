# Whose each imported value is

## The problem

Three bugs gave a switch another's file, table of headroom or chip. Each came from a last resort that took the first or the commonest value, with no note.

## What was chosen

- **One rule for names** (`import/device_names.rs`). Two names fit if one is the other with a domain, in any case. It serves host names, folders, files and neighbours. A name that fits several devices is decided by the path, or refused.
- **A table of headroom has holders** (`import/sonic/owners.rs`): the switch or the model that it is named for, or the switches whose files lie beside it. It is lent only within one `hwsku`.
- **"No preset" is a chip**, and is counted like any other.
- **If no file's switch is in the graph**, a single file still stands for all switches, with a note. Several are refused, since nothing says which to take.

## What was rejected

- Refusing a switch without a file. The manual says that it is configured like the others, and people do give the files of one leaf and one spine. A note names each such switch, and another names those that got the others' chip.
- Matching on the first label whenever only one device has it. `leaf1.pod2` would then still go to `leaf1.pod1`, if the graph has only that pod.
- A buffer size for each switch, where all have the same pool but different cables. It is nearer to the truth, but gives most imports a table for each switch, which searches leave alone and the live fabric refuses. They share one size, and a note under "Check these" lists the others.
