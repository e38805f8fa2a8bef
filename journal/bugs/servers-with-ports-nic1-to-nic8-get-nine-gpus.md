# A server with the ports `nic1` to `nic8` got nine GPUs

Found by an outside check of the imports and exports.

## How it showed

The scenario had `servers.gpus = 9`, with no note. Hosts with one cable at `nic1`, and servers with `gpu0` to `gpu7`, were refused.

## Cause

Any port `nicN` or `gpuN` was taken for an export's, which counts from 0.

## Fix

A port's number is its NIC's only if some server has a `nic0`, and no port of this host has a number beyond those servers'. A server that lacks one cable thus keeps its numbers. Other hosts go by their number of cables, as with any other names, and a note covers either case.
In passing: `server="true"` had no effect, and one server with numbered ports made all others plain hosts.

## Test

`import_sources::a_server_has_a_gpu_for_each_cable_however_its_ports_are_counted` in the tests of `config`.

## Cost

None.
