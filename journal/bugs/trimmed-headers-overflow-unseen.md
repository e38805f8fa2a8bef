# A sampled run surely passed `overflow = "none"`, although trimmed headers overflowed the switch

Twelve servers answered a client under DCQCN, with trimming and small packets. Three packet runs dropped 86,000 to 159,000 headers, and `--coverage 10%` gave 0 in an interval of 0 to 0. [The last check](../1600-the-last-check-from-outside.md) found it, and commit 8e71031c has it too.

The gaps took trimming to keep a queue at its threshold. But headers have a queue of their own, which the fluid model lacks. Senders that no window or credit holds back can send them faster than it drains, and it grew to 16.7 MB.

Overflow now has a gap wherever such senders are trimmed. **The mark is unsure and not right,** unless a window has the drops or the run goes on with packets.

Senders with a window or credit can overflow that queue too, which [was mended later](sampled-run-passes-overflow-that-trimmed-headers-cause.md).

The test is `trimmed_headers_can_overflow_a_switch`.
