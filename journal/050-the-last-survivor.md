# The last survivor must commit its whole log

## The problem

When two of three disks are lost, the third server goes on with `--last-survivor`, which is etcd's `--force-new-cluster`. We had a test of that, and it passed.
The audit then tried it under load. Afterwards the three servers had a quorum, made linearizable reads, and **disagreed**. In two runs, 14 and 19 confirmed results were
done again and replaced, most of them confirmed after the rescue.

etcd writes down that an entry is committed only along with the next entry, but it puts the entry in its database within 100 ms. A forced start drops whatever the log does not call committed,
and keeps the database. Those who join then replay the log, so they lack one write, and all their revisions are one lower. Our transactions compare revisions, so from then on each succeeds on some members and fails on the others.

Our test had passed because it asked only one server, and wrote nothing after the rescue. The new one cuts the log after its last entry, as a crash does. Before the cure, one server had none of the runs that the others listed.

## Options

Only the first was built.

| | |
|---|---|
| **Append a record to the log that calls all of it committed** (`e953c73`) | It is what the member would do once it led. It also keeps entries that were confirmed and had not reached the database |
| Make those who join take a snapshot of the database | They would agree, but those entries would still be lost |
| Restore from the database with `etcdutl` | The same loss, and one more program to install |
| Delete the database and replay the log | etcd has thrown the log's start away after 5,000 entries |

## What it costs

We now write one record of a format that is etcd's own, where [before we only read it](037-the-longest-log.md). Its test passes with etcd 3.4.23 and 3.5.1.
A torn last write is cut off, by etcd's own rule. Other damage is refused, since cutting the log short would make the same split.
But a zeroed sector or a wrong length in the middle looks like a tear, to us as to etcd, so the documents say to copy the folder first.

An entry that no quorum ever had may become committed. That is safe: its caller was never answered, and any such call may or may not have happened.

## A wrong turn

The first sign was three commands that hung, and we first mended that: a command now reads its sweep afresh when the ledger goes back. It was a real defect, but here only a symptom.
The audit's judge, which compares what every server said, showed the rest.
