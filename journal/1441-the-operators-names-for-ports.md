# 1441: The operator's names for ports

## The problem

An import kept the names of devices, but `Ethernet80` was only a comment beside its cable. `explain` said "port 11", which counts the ports that have cables, and no operator can look that up on a switch.
An export of the same scenario guessed `Ethernet40` for it, so its patch was for the wrong port.

## The design

A cable has `a_port` and `b_port`. The topology keeps the names, and the table `ports` has a last column, `name`. Everything that prints a port reads it from there, so `check` needs no model for it and old folders still give numbers.

| Option | Why not |
|---|---|
| Names in place of numbers in every table | It changes the type of a column in eight tables, and every reader that joins on it |
| Names only in the scenario | A page or a check would have to build the fabric to print a port |
| A further column in the exported counters | Scripts that match those against `show pfc counters` want the name where the port is. Only a newly imported scenario has names, so no stored run changes |

A fault names a port as `a_port`, in a table and in a CSV file. A stored fault file may have a column `port` or `priority` that was ignored when it ran, and must load as it did. So the new columns are `a_port` and `storm_priority`.

The export uses a switch's given names only if all its ports have names of that format's style. A name with a colon, as Juniper's breakouts have, stays a comment, because `--port NODE:PORT` and the tables' names do not allow one.
