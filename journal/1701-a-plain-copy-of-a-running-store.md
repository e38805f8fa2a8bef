# A plain copy of a running store

`tar`, `rsync` and `cp` list a folder and then read it. A record that is replaced in between [is in the copy under neither name](bugs/backup-of-running-servers-lacks-old-results.md). Only the chosen option was built.

| Option | Verdict |
|---|---|
| Keep every record for ever, as the manual said | Each repeat of a sweep of 500,000 runs would add 500,000 files to every store |
| Write no record for a reuse | That record is what keeps an absent disk's deletion from taking the result |
| Keep only each result's first record | It names the first files, so a restore would lose tables and reruns that were added long before the copy |
| Take in bundles that no record names | It would bring back deleted results and uploads that were never confirmed |
| A command that makes a snapshot | A nightly job that copies the folder would still be wrong, and say nothing |
| **Keep a replaced record for a day, with the files that it names** | Chosen |

The day counts from when the store got the later record, which is that file's time. So a restart does not begin it again, and nothing more is stored.
A deletion removes the earlier records at once, since it is how a full disk is freed and nobody wants that result restored. A full disk does too, because a new result matters more than a copy that may be running.

A store that is read afresh finds the replaced records again, and drops them from its catalog as it does those of any old disk. If it has lost the later record, the earlier one counts and is not removed.

The copies of several servers are from different moments, and each has notes of the others. So they can take each other for old, and then ask for `--last-survivor`, which merges all of them.
