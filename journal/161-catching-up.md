# Catching up, and an etcd that is never restarted

## The problem

Raft is safe only if no member forgets, and a restored disk cannot tell that it has. The servers guarded etcd against that by reading its log, comparing histories, gating elections and forging terms.
With [the truth in the stores](160-one-truth.md), the same danger moves to them: an old store must not be one of a read's majority.

## The stores

A server that starts counts for nothing until it has copied the records of either of these:

- a majority of servers that have caught up, or that the operator trusts;
- every server, unless most of their disks are known to be old.

A disk is known to be old if another server has seen it hold a later record. Those marks are written four times a second, so they lag. They only make the servers wait where two lost disks would otherwise go unnoticed.

Two details came from working through failures by hand.

- A server that may not catch up copies nothing. Otherwise two empty disks would copy the third, look new enough after a restart, and deny what only they had held.
- With five servers, a writer could count a copy that had since been lost: the holder restarts, catches up from three that lack the record, and one of those then takes it. So every answer tells of the boots that its server has heard of, and a writer forgets what a restarted server held. `a_copy_that_was_lost_does_not_help_to_settle_a_record` plays that order.

A damaged record makes its server begin again as if it had just started. We considered mending the record in place, but until then the store is an old disk, so one rule serves both.

`--last-survivor` and `--trust-this-disk` write a record whose time is the wall clock's. It decides nothing between records. It keeps the marks on a disk that was given up from making the others look old,
and a result from before it gets a new record when a sweep reuses it, so that a deletion on that disk does not undo the request.

At first a last survivor did not answer alone, since the procedure starts the other servers next. But someone whose other two machines are gone wants the results today, so it now reads its own store.

The tests of the earlier design found three more faults in the first draft.

- Two stores that each had one damaged record looked old, and the cluster waited. A record's time is now in its file's name.
- After the deletion of a run that had no result, the servers denied a result that only an absent store had.
- At an upgrade, each server waited for a healthy one to take a copy of a result that it had found, and none is healthy until it has done that.

## etcd

No member ever starts from a log. It founds a cluster of one, or joins the others' as a learner. So there is nothing to check, and no vote to forget.

| Option | Why, or why not |
|---|---|
| Start from the logs when all servers return | It keeps the attempts under way. But it needs all that was deleted, to guard a few seconds of work that checkpoints already keep |
| Found with all members at once | A second path, and the servers must agree on who is in it |
| **Found with one member, and let the rest join** | Chosen. `cluster up` of three servers and two workers took 2.8 s at a load of 88 |

A server founds a new etcd if it is in touch with most stores and none has had a working member for 8 s, or at once if none has a member, or if etcd is full or damaged twice.
Servers wait their turn, 2 s each. If two found at once, the higher generation wins.

At first a server took its turn among those that had caught up. At the very first start, two servers caught up in the same tenth of a second, and both founded. They now count every server that answers.

`founding/simulation.rs` runs 3,000 seeds against a model of etcd, a third of them with an etcd that takes 20 s to start. Every server ends in one etcd, and stays there. The waits double after each step that did not help, which is what lets the slow ones end.

An etcd that is only overloaded for 8 s is replaced too, which costs the attempts under way. We did not see that in the audit, at loads of up to 139 on 32 cores. It was not tried with a thousand workers.

## Versions of etcd

The version that `etcd --version` gives picks the flags. From 3.6 on, `--peer-skip-client-san-verification` has no `experimental-` before it.

| Version | Run |
|---|---|
| 3.4.23, Debian's | All tests and the audit |
| 3.4.16, from conda-forge | A cluster started, took a server back, and did a run |
| 3.5 | Not run with this design. It is given the flags of 3.4, with which 3.5.1 ran the earlier one |
| 3.6 and 3.7 | Not run: no build of them was at hand. A stand-in that refuses every `--experimental-` flag, in front of 3.4.23, starts a cluster |
