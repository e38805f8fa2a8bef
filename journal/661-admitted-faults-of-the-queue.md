# What became of the queue's admitted faults

| Fault | Outcome |
|---|---|
| Stalls of etcd that come sooner than a run's next checkpoint keep it from ending, and a new etcd forgets its crashes (journals 160 and 170) | Open, and not tried. Overload was one source of such stalls: see journal 660 |
| etcd 3.5 to 3.7 were never run with this design (journals 161 and 171) | Open. The newest etcd that conda-forge offered was 3.4.16. The manual says that the tests run with 3.4.23. Slurm has been tried from outside, and its two bugs are fixed. systemd has not |
| A worker that joins first takes a run for each of its cores (journal 265) | Open, and not tried |
| A worker's memory limits and the shedding of requests had no outside trial (journal 343) | Both have had one, and its bugs are in `journal/bugs` |
| Seven tests failed at a load of 700 to 960 (journal 134) | Not tried at that load |
| A page's request panicked while a server took up a new list of servers | From reading only: the server shut its runtime down to start again, and it now takes up a list without that. A request that is under way while a server exits could still log the same panic |
