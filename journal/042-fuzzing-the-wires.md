# Fuzzing the wires: forge one number, and make the checksum right

## The problem

Links, checkpoints and journals had checksums, and tests that flipped bits. Nothing had tried a message that is well formed and
names node 99. [Bad input](../docs/bad-input.md) lists the targets.

## How to get past the decoder

Random bytes die at a checksum or in postcard, and recorded seeds go stale whenever a struct changes. But postcard writes nearly
everything as a variable-length number. So an input is a list of edits: in message *n* of a real conversation, change number *k*.
The harness then makes lengths and checksums right. It needs no stored corpus, and knows almost nothing of the formats.

The API's target plays one story through every route, against a server in the fuzzer's own process and a real etcd. My first version
changed requests in place, at most 12 a story. It found nothing in 355 stories, though I had by then read its bugs in the code. Now distorted
copies go ahead of each genuine request, up to 256 a story. That version has only met the mended server.

libFuzzer's count of the functions that were reached, closures included: 130 of 143 in the NIC, switch, ports and screening; 64 of 65 in a live node and
its clerk; 167 of 207 in the server, ledger and pages. Most of the rest start etcd or processes, which the harness does itself.

The machine was crowded and coverage is slow, so the slowest targets got few inputs. Random inputs without coverage made up for some of that, ten minutes a process:
1,162,379 for `frames` on two, 91,606 for `split`, and 863 stories of 256 changes for `api`. The program never panicked.

## What was wrong

Most were found by reading, while I wrote the targets. The fuzzer found those marked \*. For the others, the last column is what the code would have done.

| Where | Given | It did |
|---|---|---|
| `live` * | a flipped bit in `plan`, `origin` or `workloads`, which had no checksum | took it for another fabric, and panicked |
| `live` | a diary that names a port that does not exist | indexed with it |
| split run * | one wrong time, told to one of three machines | all waited for each other for ever, with their pulses going |
| split run | a peer that never stops sending | queued it all |
| split run | a wild number or partition for a guest | indexed, or allocated, with it |
| processes, split run | a wild node, port, time or record | indexed with it |
| NIC | message number 2⁵⁰ | set out to remember each one that it had skipped |
| NIC | an ACK beyond what was sent, or inside a packet | lost its place in the stream |
| NIC * | an ACK stamped in the future; telemetry near 2⁶⁴ | overflowed (two findings) |
| checkpoint | a manifest that names one blob again and again, or a huge file | read it all into memory |
| checkpoint | a wild stop or wall time; a wild record; nodes missing or garbled * | panicked (three findings) |
| journal * | an entry that cannot follow, such as the end of no message | panicked at every start |
| parcel * | a letter whose key no client could send | wrote it into the receiver's protocol as it stood |
| API | a name, key, search, complaint or job of megabytes | passed it to etcd, whose refusal became 503, "try again" |
| API | `threads` or `since` near 2⁶⁴; an outline with too few values | overflowed, or panicked (three findings) |
| `server.toml` | a huge `keep_free_mb` | overflowed |

An overflow wraps silently in the release build. Only the first row can come from an accident; the rest need a bug or a forger.

## Screen at the link, and not in the node

The per-packet code has no time to spare, so nothing was added to it. Frames from another process pass `is_well_formed`, as a live node's did
already. That took 2.7% of the samples of `scenarios/starter.toml` on 4 processes, in the test build, half of it to ask whether the packet can reach its host.
Threads pay nothing. The two mendings inside the NIC are in branches that a run takes only after a loss.

The danger of screening is to refuse a true frame. So I ran the engine's 137 tests of faults, routing and transport with every frame and record
screened, and none was refused. The `frames` target asserts that too, in runs without forgery. At first it did so in all runs, and 6 of 1.16 million
random inputs broke it, each with an ACK. In the one that I read, a forged place at the very limit of a stream was acknowledged one packet beyond it. The link refuses that ACK, which is right.

For machines out of step, a time limit would not do, since a window of a large fabric can take any time. Each now tells every other when it has carried out
an order. A guest reads those words after it has sent its survey, so a stop takes no more trips across the network, only one more small message to each peer.
I did not measure that on real machines.

## Ten minutes are not proof

All 28 targets were then run once more, side by side, with about a core each. `processes`, which had come out clean, panicked after 22,462 inputs with "an arrival came too late for its window".

We guessed at a notice that came before any could be due. It was in fact an ACK of one byte: a switch passed it on faster than the smallest frame can go, and so beat its neighbour's window.
The guess was a hole too, so both are now screened (`f89c7e2`). The five targets that use that screen then ran for ten more minutes, and found nothing.
The slow targets get only tens of thousands of inputs in that time, so they may well have more to find.

## What stays trusted

The target `state` (commit 4436e5f) forged the inside of nodes in a checkpoint. Of 5,325 forgeries, 2,023 did not decode, and panicked. Such a checkpoint is now passed
over, at the cost of decoding twice on a resume. Some 60 more panicked, in over 20 places. Of about 9,000 in all, two made a run hang. I looked at one: a NIC went round and round its timers.

Checking every invariant of every scheme and queue would be a second model. Counting turns in the loop over timers would end that hang, but it is the
innermost loop. And whoever can make the hashes right can also submit a scenario that never ends. So it is documented, and the target is gone, since it could never come out clean.
