# Copies, whatever becomes of a server

Two losses had one cause: a server repaired its store only while all was well. [One that was refused for its build](bugs/upgrade-by-replacing-servers-one-at-a-time-loses-results.md) copied nothing,
and [nobody copied for a dead one](bugs/files-of-a-dead-server-are-never-copied-again.md). Only the chosen options below were built.

## Between builds

A file is named by its checksum, so its copy needs no agreement on anything else. The calls for files were outside the check of the protocol already, and three things stood in the way.

- The scrub waited for a quorum. A server without one now makes a pass that only fetches. Its catalog may be behind, so that pass removes nothing.
- Sources were the servers of the same build. They are now all that answer and have caught up.
- A copy of over 2.4 s was given up if the source's health failed, which that of a refused server always does. It now asks only whether the source's store works.

| Other option | Why it lost |
|---|---|
| An empty server refuses to start beside another build | By then its disk is gone, and its share has one copy less for as long as the upgrade takes |
| Only a warning | The operator could never go on |

The earlier release's servers are the majority for the first half of an upgrade, and their `status` cannot be changed. So the new command asks each server itself, and puts the answer in its error if it is refused.

## For a dead server

| Option | Verdict |
|---|---|
| Remove the server from the list by itself | A partition would change majorities, and revoke the certificate of a server that is only cut off |
| **The next server in a file's order stands in** | Chosen. It needs no agreement and no state. The rule for surplus files, which removes one only when all its usual holders have it, undoes it |

A server counts as gone after 60 s. A restart of its process takes seconds, and Ceph waits ten minutes, but there a needless copy moves terabytes. Here a needless one costs only some reading, and is undone.

A stand-in takes nothing once its disk is nearly full, which is below 4 GB or a tenth. The next server then stands in. Each first asks who has the file, so one that filled up half-way keeps counting for what it has.
