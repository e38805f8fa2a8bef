# The servers' admitted limits and leads, again

This goes through what [journal 640](640-the-leads-and-admitted-limits-of-the-servers.md) left. [Journal 700](700-leaving-a-cluster-without-a-loss.md) has the losses that were fixed.

## A deleted run that returns after its witnesses restart

It is still open. Three more rules were weighed on paper, and none was built. As in journal 640, history A saved the run, and history B deleted it.

| Rule | Why not |
|---|---|
| Witnesses keep their word on disk | If B came first, its disks lay unused while A saved the result. They hold the same word in both orders, so the rule takes a confirmed result |
| The same, in the servers' files | Those are restored with the disks, or are read-only |
| The kernel's boot id and uptime order the two histories | That holds only until a machine reboots or is rolled back. It would pass the reproduction, which has one machine, and help hardly any cluster that has lost two disks |

## Limits

| Limit | Outcome |
|---|---|
| K10: two machines at first | Unchanged, and not tried again. Two machines are what `saved` promises |
| K13: an upgrade with an older or a lost ledger | Not tried again. Journal 640 fixed the damaged values, and the rest has the same disks in both histories |
| K14: tables that only the same build can make | Not tried. Nothing that was stored is lost |
| K16: slow joins | Not tried again. It costs only time |
| K17: a silent witness | Not tried again. It holds up only the returning store, and now also one that hands such a result over |
| K37: two ledgers commit one run | Open, and not tried. Both results have one digest, but a reader may see the attempts of either. No script shows it |
| K45: an upgrade to another build | Not tried |
| K46: what `save` leaves out | [A second save lost reruns](bugs/saving-again-with-fewer-reruns-replaces-the-saved-ones.md), which is fixed. Subfolders and hidden files are still named, and not saved |
| L4: three tests that a deleted run does not return | Unchanged. The third is the open bug above |
| L5, L7 and L8 | Journal 640 made them as strict as they were. The tests of L7 and L8 were run again |
| L6: three reproductions | Unchanged. They damage files that no server reads any more |

## Leads

| Lead | Outcome |
|---|---|
| Slurm keeps an old program | [Fixed](bugs/slurm-keeps-an-old-program.md) |
| A replaced server beside its replacement | Real, and [fixed](bugs/replaced-server-works-beside-its-replacement.md) |
| Two lists with one version | Real, and [fixed](bugs/server-from-before-a-restore-takes-the-place-of-a-working-one.md) |
| A sweep's last part is on servers that are away | Not tried. From the code, a run whose job cannot be read is put back and may be chosen again, which delays the runs behind it and loses nothing |
| A server is lost during an addition | Fixed earlier: `a_server_that_is_lost_as_it_joins_stops_nothing_and_can_be_removed` passes |
| A stored run's `Priority` column | [Fixed earlier](bugs/earlier-runs-scenario-repeats-as-another-run.md), and not tried again |
| The readers of earlier ledgers end each other | [Fixed earlier](511-reading-a-copy-of-the-ledger.md), and not tried again |
| New keys drop settings | [Fixed earlier](bugs/new-keys-drop-the-number-of-copies.md) for `copies`. `machine` and `keep_free_mb` were not tried |
| A file that was never started cannot be withdrawn | `remove-server` takes it now. Not tried again |

## A reproduction that could not be set up

The script for [the refused deletion](bugs/refused-deletion-of-a-large-sweep-deletes-500-results.md) needs a queued run whose id is not among the first 500 of 1,201, and tries only two seeds.
Ids depend on the build, so about one build in six fails both, every time. With further seeds it is set up, and the refused deletion leaves all 1,201 results.
