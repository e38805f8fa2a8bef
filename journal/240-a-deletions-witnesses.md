# A deletion's witnesses

## The problem

[The review of one truth](170-reviewing-one-truth.md) left one wrong answer. A disk is copied, all servers restart, and a run is saved. The cluster goes on from the copy with `--last-survivor`,
does the run again and deletes it. When the absent server returns, the first result is served. 578639dc denied it.

The disks cannot decide this: they are the same as if the deletion had come first, and then the result must stay. What decides it is in the servers' memory. They have been running ever since the second result was made.

## The rule

A deletion names its *witnesses*, which are the boots that made what it deletes. Suppose that a result turns up, that most servers are witnesses, that each has answered since it turned up, and that the result names none of them.
The result was made after a read of most servers, and names their boots. Had that read begun while all the witnesses were running, it would have heard one of them. So it began before the deleted result was made.

A server that finds this stores a second deletion, which has seen that result, **in place of the result**. That answers both of the review's objections.

- The catalog is still a function of the records.
- No read shows the result first. Most servers never store it, so it is never settled, and a read on the returning server waits until the second deletion has made it obsolete.

A sweep that was submitted again and deleted is treated in the same way. Otherwise it would return and ask for its runs.

| Option | Why it lost |
|---|---|
| One witness is enough, as in 578639dc | That server had also followed the ledger without a break. Here it may have been cut off while the other two were restored and saved the result |
| Trust the last boots that were heard | A witness may have ended unnoticed. The second simulation below loses a result without the new round of questions |
| Witnesses of the deletion, and not of the deleted result | It would take a result that is newer than the one that the command found, which `a_deletion_spares_a_newer_result_…` forbids |
| Give up on a witness that has been silent for 5 s, if there is a quorum without it | That was the first try. A pause of that witness then brings the result back. So it is waited for, until it starts again or an operator gives `--trust-this-disk`. Only the returning store is held up |

An operator could replace most servers while they are only cut off, and later connect the old ones again. They would then take a later result. That needs a flag, so each record now has the time of the last use of one, and a deletion never judges a record for which that is later than itself.

**What is left.** If most witnesses have restarted before the disk returns, the result is kept. 578639dc did the same.

## Tests

- `a_deleted_run_stays_deleted_although_the_servers_had_restarted_…` has the steps of the reproduction, for a run and for a sweep, and then restarts every server.
- `replica/simulation/histories.rs` plays both orders of the two histories on 150 seeds, with three and five servers, pauses, and lost and late messages. Every read must show the later history.
  Seed 149 found a fault in the first version: of five servers, one witness had not yet had an answer from another, and stored the result. It now counts the boots that others have told it of, and 1,500 seeds pass.
  Without the rule the first simulation fails on seed 0, and so does the second without the new round of questions.
