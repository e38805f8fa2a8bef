# Three rules for upgrades

Each release had mended the last upgrade's faults one by one. Four more were found in that from 8e71031c, so they get rules. Only the chosen options below were built.
`cluster/earlier/make-upgrade` has the real 8e71031c and 265ee6e6 leave their work, and `steps.rs` follows the changelog's words on it.

## 1. No command replaces or hides what another build wrote

Every page, table and answer is written through `Outputs`, which already moved aside a file that it could not vouch for. Receipts now name the build, and a file without this build's receipt is moved aside in the same way.
Asking each command to compare builds lost, because the next command would forget it. The build is a second line of the receipt, which earlier releases pass over.

For an unfinished comparison, either build's runs could move. Putting the new ones in a subfolder would leave the earlier ones untouched, but every script that reads `DIR/verdict.json` would get the earlier build's.
So the earlier runs move, and each leaves an unfinished run with its own time of asking. All the rest is an ordinary resume. A moved run whose place is empty gets one at the next try, so a kill at any step does no harm.

## 2. An estimate's marks are sure only under the code that made it

`measure` applies this to run folders. Figures also travel as a `MeasuredRun`, in records, API answers and sweeps' stores, so its `Deserialize` applies it too. No reader can then forget it.

A stored table has only marks, and its runs may be gone or on a cluster. Making it again from runs would thus work only sometimes. So it is read with its marks made unsure and its bounds taken off.
Printed text and pages cannot be edited so. The text is replaced by a notice and the rows, and the page is not shown.

## 3. Work that is carried over runs as the new build would run the same command

A resolved scenario that lacks a key implies the value that repeats its run. That is right for a stored run, and wrong for one that is still to do, so `Request::is_carried_over` turns it off.

| Where to resolve a queued run again | Verdict |
|---|---|
| On the worker | Servers would still parse no scenario. But the run's key is made from the text, so the repeated command would simulate everything again |
| **On the servers** | Chosen. They read at most 256 MB of one job's files, since all of them do it at once |

A resolved scenario spells out every default, so it does not show which values the user chose. If a release changes a default, carried work keeps the earlier value, and the manual says so.
Mending that would take storing each command's own inputs, which no existing store has.
