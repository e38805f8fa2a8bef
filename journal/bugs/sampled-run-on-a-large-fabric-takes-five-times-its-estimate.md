# A sampled run on a large fabric took five times its estimate

100 reads on 65,536 hosts at full coverage were estimated at 510 MB, took 2.8 GB on three threads, and were aborted under a limit. An outside check of the limits on memory and time found it.

The fluid model and the windows were sized by QPs and ranks alone, so too many windows began at once. Saved states could take 1 GiB under any limit. Ports now count in both, and saved states take at most a quarter of the limit.

On one thread the run takes 337 MB in the fluid engine, 676 MB at 10% and 1,198 MB at full coverage. The three costs of a port come from this one fabric, and were checked on no other. Adding the fluid model's ports to its QPs put `kestrel-lean` 27% too high, which an existing test caught. The costs of QPs include their ports, so the greater of the two counts. My first try also had no cost for a span's further hand-overs. It admitted the run under 0.9 GB, and the run ended for lack of memory.

The run still needs that memory, so under the script's limit it is now refused. The test is `the_ports_of_a_large_fabric_count_in_the_fluid_model_and_in_each_window`.
