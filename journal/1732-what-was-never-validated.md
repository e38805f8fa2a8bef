# What was never validated is unsure

## The problem

A mark was sure unless a rule objected, and `gaps/settings.rs` had a rule for each setting that we knew the fluid model to ignore. It classed no parameter of a scheme, so [`clamp_target`](bugs/widths-of-halls-ignore-the-schemes-parameters.md) got sure and wrong marks.

## The change

`validate inputs` lists the settings, the schemes and their parameters, and the kinds of load, fault and fabric of the scenarios on which the widths are measured. A run with any other value gets one gap, which names the key and leaves every figure open.

| Choice | Why |
|---|---|
| The table leaves out defaults | A new setting then leaves the runs that do not use it alone, and is unsure as soon as it is changed |
| A quantity between two drawn ones counts | Otherwise only the few drawn buffers and thresholds could be sure. Each key is judged alone, so a combination may still be new |
| Five drawn settings do not count | The model ignores them, and they are drawn only to check that they give a gap |
| ECN thresholds for each rate count as the general ones | They were keys of their own, so a rate of 300 Gb/s was unsure for that alone |
| A third of the small scenarios draw one thing more | Flow files, `doca-rtt`, a chain of switches, overloaded clients and 22 settings would else be unsure. A setting is drawn only about 12 times, which is thin |
| No parameter of a scheme is drawn | They are too many for 2,000 scenarios to have each more than a few times |

So plug-ins, changed parameters, several priorities, settings for a tier, the profiles, cables of over 5 µs and flows that wait for others are always unsure. `tune` still ranks by figures, and its answer goes on to packets. To win one of those back, draw it in `validation/src/fluid/wider.rs` and renew both tables.

## A lost CNP loses no data

If all data is lossless, a full pool can drop only CNPs. That gap took both ends from every time, and left deliveries open. Nothing waits for a CNP, the next marked packet causes another, and PFC holds the queue until then. So it now leaves only the count of drops open, and such runs count in the widths.
