# Leads on the gate, on bills and on searches

An outside trial of the verdict left one find and four leads.

| Find or lead | Outcome |
|---|---|
| `run --require` exits with 0 or 1 after a plug-in traps | [Fixed](bugs/gate-passes-after-a-plug-in-traps.md) |
| A design without watts for its switches is the cheapest | [Fixed](bugs/design-with-a-missing-price-is-the-cheapest.md), with three more of its kind |
| `tune` with `stop_at_miss` measures nothing | [Fixed](bugs/searches-measure-nothing-with-stop-at-miss.md), in `buffer` and `advise` too |
| `buffer` with `until` says that no size will do | [Already fixed](bugs/buffer-says-no-size-will-do-after-until.md). It now exits with 2 |
| Seed 23731021 of the trial's campaign has more exposed communication than its checker finds | Not a bug, as below |

## Exposed communication

The program gives 325,081,813.5 ns and the checker 325,252,837 ns, so the program has less, not more. The checker still counts
[sends that nobody waits for](bugs/exposed-communication-counts-sends-that-nobody-waits-for.md), and c35146c9 gives exactly its figure.
A copy of the checker that leaves those sends out agrees with the program on this seed. It found no violation in 156 scenarios of the styles 16, 21 and 23 either.

## Which bills can be compared

| Rule | Result |
|---|---|
| Compare the watts of the parts that both designs have | It mends the find. But optics without a price still beat the copper that they replace, by 80 to 100 in one trial |
| Require every figure | It would refuse a comparison by switches alone, which the manual allows |
| Require that all designs leave out the same parts | Chosen |

A part that all designs have and none prices is still left out, with a note, although they may have different numbers of it.
