# The names of ports in an export

## The problem

An export made up the names of all hosts' ports, and of all a switch's ports if one lacked a name. The import relied on those names: `nic3` said which NIC had a cable, and the order of the names gave the ports' numbers, on which ECMP depends.

## What was chosen

- `PortNames` names all ports at once, for one format. A given name stays if that format has such names. A guess skips every name that the device was given.
- `topology.dot`, and `a_port` and `b_port` in `cables.csv`, have the scenario's own names in any form. Further columns have those of each format.
- A named port of a server has `a_node` or `b_node`, such as `nic-3`, since its name does not show that.
- The import of an export keeps the order of its cables, and does not sort them by the ports' names. An export is a graph that declares every device and gives every delay.
- The terminal and `notes.md` list the guesses, if the scenario names any port.

## What was rejected

- Deriving `Ethernet16` from `etp5` or `swp5`. That depends on the lanes of each cage and on breakouts, so it would still be a guess, and one that looks like a fact.
- Refusing such an export. By default all formats are written, so every fabric with named ports would be refused for one of them.
- Reading the columns of each format back as further names of a port. A row that was copied and edited would keep its stale names, and be merged with its original. They are listed as unread.

## The check

`config_names.rs` draws fabrics with ports in eight forms, in any order and with gaps, two cables between the same switches, mixed chips and four kinds of GPU. It compares names, chips, the GPU and the digest, and holds each number of a patch to SONiC's range.
