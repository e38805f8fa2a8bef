# One rule for passing, and one for a mark

## The problem

Five places decided what passes: the grade, `Verdict::passing`, a search's evaluation, a sweep's points and the lists of `serve`. Only the search looked at losses,
only `passing` at missing runs, and two compared a bare estimate with its limit. Outside trials found more than a dozen wrong answers in the gaps between them.

## The rule

`Metrics::mark` turns one figure and its interval into a mark. `overall_status` joins the marks with the delivery of the load, and with deadlocks and broken promises.
A grade adds that every planned run has a result. The plan is now an input of the verdict, so no words are written before it is known.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| A loss that no limit covers | It fails | A note beside the pass, as before. A dead job then wins on price |
| Losses that no candidate of `advise` avoids | They fail, and a note names `undelivered` | Excusing them, as before. `run advised.toml --require` would then fail an answer of `meets`. The runs that compared losses during a confirmation are gone |
| An estimate that may lose messages | It is unsure | Going by its figure of 0, which packets could contradict |
| A scheme that lacks a planned run | The existing grade `unconfirmed` | A new grade, which scripts would not know |
| A scheme that `until` stopped | It is not ranked | Failing it. The stopped run may not have missed any limit |
| The plan in a copy | A file that is not hidden | The plan in each summary. It would survive more kinds of copy, but a run that the user deletes would be missing for ever |

## A wrong guess

We first held a folder's stored report to the requirements of the command that wrote it. Three tests of earlier bugs failed, since a slow command then replaced
a later and stricter verdict with its own pass. So the answer and the stored report are now two judgements, which differ only if the folder's runs state different requirements.
