# 1470: New hardware and odd devices, tried as a new user would

## The question

`doca-rtt`, fast CNP, CBFC, named switches, slow hosts and the shorter manual had each been tested only with its own change. Do they work from the manual alone, and together?

## What worked

- **The tutorial** led to a verdict as written, up to its section on clusters, which was not tried.
- **One leaf without ECN.** `scenarios/rack` was imported with a patch that gives `tor-b` the mode `ecn_none`. The import kept it, and `serve` showed the run's pauses so far. `explain` and the report named `tor-b Ethernet4` and said that ECN is off there.
  `compare` listed the one setting, and time paused fell from 2.64% to 0.01%, beyond noise. An export and its import kept the switch and the ports' names.
- **Closed forms.** With credits for 1, 2, 4 and 8 frames, 16 MB took 17.2, 8.6, 4.3 and 2.15 ms, and the time paused made up the rest of the line rate. A slow sender, a slow receiver and a PCIe limit of a tenth of the link each took 13.06 ms against 1.31.
  A GPU with four NICs had a bus bandwidth of 187.5 GB/s, and 48.6 with a limit of 400 Gb/s. With ECN off, fast CNP changed nothing, and `dcqcn` equalled `pfc-only`.
- **Combinations.** 1,290 drawn scenarios of 16 hosts mixed these features with nine kinds of fault, spraying, trimming, two priorities, planes and three actions of the watchdog.
  None broke a promise that its watchdog makes, and each had one digest on threads or processes. 291 were killed and resumed from a checkpoint, with the same digest. `explain`, the exports and the estimates worked or refused.
- **A live fabric** with `doca-rtt`, fast CNP, CBFC and a PCIe limit delivered its messages once across the restart of a leaf.

## What did not

| Finding | Outcome |
|---|---|
| [Under CBFC, a run that was paused for 71% of its time had no pause frames](bugs/credits-pause-a-port-without-a-pause-frame.md) | Mended |
| [The fluid model dropped overdue RTT probes](bugs/fluid-model-forgets-overdue-rtt-probes.md) | Mended |
| At full coverage, the interval of a ring's bus bandwidth lay below that of packets on 5 of 12 seeds of `starter` with eight times its load. With named switches it missed on 3 of 12 | A known issue |
| Under `doca-rtt`, a lone flow on a round trip of 160 µs took 5,298 times its ideal time, in silence | That is the example's law. It now gets a warning |
| `cbfc.credits` without `cbfc.enabled` ran PFC, and the verdict listed the key among those that it passed with | A warning, and one for `switch.fast_cnp` |
| `switch.ecn.enabled` was answered with `cbfc.enabled`, a large `cbfc.packet_overhead` with "write i8", and a refusal under `forward` spoke of dropping | New words |
| The manual had lost SimAI's collectives and tags, Chakra's sizes and groups, and some limits of checkpoints, the web pages and upgrades | Restored |

The count of pause frames had three possible homes. The receiver cannot know when its peer ran out, since its last updates are still on the link.
The sender could report its count with the credits that it has spent, but a run can end before that report. So the port that waits counts, although the column is named `pause_frames_sent`.

## Left as it is

- `advise` does not offer to turn a named switch's ECN back on. It lowered Kmax everywhere else instead. The page now says so.
- The example ignores a second answer that comes before the QP has sent again, and `doca-rtt` acts on it. That needs several probes under way, and a rate so low that no packet leaves between two answers.
- The widths of intervals were not fitted on `doca-rtt`. On that heavier `starter`, 3 of its 624 fluid intervals missed, against 1 under `dcqcn`. None did on `starter` itself or on `incast`.

## The tests that those changes altered

None became less strict. Two that expected an export to refuse or omit a tier now check what it writes, and one of the import checks each switch's threshold. A test of `advise` pins `switch.fast_cnp`, so that it searches what it did before.
The audit at first gave `doca-rtt` no case of its own, because only even numbers chose between two schemes. That has been mended since.
