# Upgrading a live folder, all or nothing

[The first upgrade](157-upgrading-a-live-folder.md) was tested on one folder of each of two releases. An outside trial made many more, and found three bugs. The upgrade
[guessed where the plan's fields began](bugs/upgrade-misreads-the-plan-and-ruins-the-fabric.md), [guessed the release](bugs/live-folder-of-9a084fb-is-called-corrupt.md), and
[assumed that a scenario always gives the same messages](bugs/upgrade-replays-a-load-against-another-schedule.md). It also replaced files as it went, so a wrong guess could not be undone.

## Reading the plan

| Option | Outcome |
|---|---|
| Take the shortest end that parses | Another guess. The step and the pace have no fixed length |
| Keep each release's model structures | Thousands of lines for each |
| Take the end whose layout is the one in `fabric.json` | Chosen. The numbers before it can be read backwards without ambiguity |

We first meant to tell the releases apart by the first entry of an event log. But 95afe40e has no opening entry either. `fabric.json` lists backups from that release on.

## Replacing the files

Each step used to be repeatable. That no longer works, because the event logs of 9a084fb cannot be told from converted ones, and rows move from one file to another.
So every new file is staged beside the old one, and one rename commits them all.

That rename is the plan's, and it comes first. Had a marker been the commit, the earlier build could have run again after a crash, and the stale staged journals would later have replaced its newer ones.

## The load

| Option | Outcome |
|---|---|
| Run the stored `workloads` | They hold the generators' state, and not the messages. The messages follow from the earlier build's code |
| Keep the old planners behind settings | It keeps known bugs in the model, and does nothing for the next fix |
| Store a digest of the schedule | No existing folder has one |
| Always end the load at an upgrade | Nearly all loads could have gone on |
| Compare the new plan with the recorded rows | Chosen. `down` writes a row for most messages that are still to come, so it sees the future too |

A machine has only its own event logs, so machines may conclude differently. The nodes therefore pass a mismatch on, ahead of any outcomes. That also reaches a machine that is replaced later.
On three or more machines, a NIC whose own machine found no mismatch can send a little of the new plan before it hears.

We ran reads, background traffic, collectives, pipelined jobs and striped writes with each release's own program, and upgraded them halfway. All went on to their end with every message
delivered once, except the job with a storage network and the striped writes of 95afe40e. Those two were left out, and `check` kept all four promises in every record.
