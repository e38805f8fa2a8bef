# Coarse units for the fluid engine

Over half of the messages of `hall-16k`, and nearly all of the 22.6 billion of `deepseek-v3`, are slices of all-to-alls. Most of the others stay inside a domain, where a transfer and its clear-to-send are six events.
The fluid engine needs fewer. But a window of packets may take over at any instant, and must go on in real slices.

## The design

Ranks always count in slices. A *unit* is a message that has the id of its first slice and says how many it stands for. So there is one state machine, and no second copy of a collective.

1. **A stripe of a send is one unit.** Its slices depend only on the window, which the network keeps as a cap on bytes in flight.
2. **A relay cuts through.** It begins the unit when the first slice has arrived. Storing the whole unit first would add the time on NVLink to the time on the network, which is about 15% on `hall-16k` by arithmetic.
3. **A slice inside a domain is one event.** It shares only its sender's link. A clear-to-send there is only a delay, and one is sent for each half of a window.

**At a hand-over** the slices that have arrived whole are reported to both ends as one smaller unit. The source then posts one window of real slices, and each ACK releases the slice that is a window later. Those slices skip the
proxy's delay and their clear-to-sends. Every connection that begins after the hand-over is exact.

The other way was to put the sender, the relay and the receiver back into the state that slices would have left. That needs all three hosts at once, and has no answer when the stripes of a connection have got unequally far.

## Errors

These are fluid runs under DCQCN on a cut of the fabric of `hall-16k`, with the typical figure of four seeds. Time is the collective's. CPU is the whole command's on a very busy machine, and includes the records.

| Load | Time in slices, µs | In units | Error | Error of the peak queue | CPU seconds |
|---|--:|--:|--:|--:|--:|
| 4 all-to-alls of 32 ranks, placed by the scheduler | 1,082 | 1,104 | +2.0% | +34% | 4.8 to 1.0 |
| The same, placed at random | 1,088 | 1,102 | +1.2% | +6% | 5.5 to 1.2 |
| 6 all-reduces of 32 ranks, at random | 1,761 | 1,754 | −0.4% | 0% | 10.9 to 2.2 |
| All-gathers of 128 MiB on 64 ranks | 304 | 302 | −0.5% | +5% | 5.5 to 1.2 |
| 12 all-gathers of 1 GiB on 16 ranks | 3,954 | 3,956 | +0.1% | 0% | 5.4 to 2.5 |
| All-reduces of 128 MiB on 128 ranks | 670 | 659 | −1.7% | −4% | 18.9 to 4.4 |

An earlier build measured each part by itself, in seconds of one run. Each of the middle three rows includes the second.

| Part | All-to-all | 32 ranks | 128 ranks |
|---|--:|--:|--:|
| Slices | 3.9 | 4.9 | 16.0 |
| Clear-to-sends in a domain as a delay, and one for an empty buffer | 3.5 | 3.4 | 10.6 |
| One for each half of a window | 4.3 | 3.7 | 11.2 |
| One event for a slice in a domain | 4.2 | 2.5 | 6.0 |
| Units of sends | 3.7 | 3.2 | 10.4 |
| All | 0.8 | 2.3 | 5.7 |

These are single wall times, and differences under a third are noise. The all-to-all's 3.7 s for units alone is unexplained. Halving the clear-to-sends is too small to show here. It saved 11% of the calls on the Hall load of [journal 190](190-cheap-messages.md).

## What failed

- **Letting the slices of one connection share NVLink.** It needs no queue, but the leaves of a tree post eight at once, which then all arrive late. The load took 22% too long. With a queue for each connection it is 0.2% short.
- **Joining the channels of a ring.** It was tried with settings alone: 8 channels in place of 32, with four times the buffer, split over four QPs. An all-gather was 0.6% off and took a third of the CPU. But the
  all-reduces with collisions were 21% too quick, and their peak queue 38% too low.
- **One message for both slices of a chunk.** With [this patch](patches/191-whole-chunks.patch), the all-gathers of 1 GiB were 2.1% too quick, with a peak queue 19% too low, and took two thirds of the CPU. But channels that move in step would
  then wait for a step's latency after every chunk, which is up to 40% on `llama-70b` by arithmetic. It needs a rule for when it is safe. It is the largest gain left, because ring slices are now most of the fluid engine's messages.
