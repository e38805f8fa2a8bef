# The cut that costs sixteen timeouts

[This bug](bugs/survive-link-passes-an-answer-that-another-cut-fails.md) stayed open at first. Its run was examined, and no fix was tried. [The cause was found later](911-a-nak-for-each-overtaken-packet.md).

The cut at 20 µs drops 12 packets, all before 22 µs, and nothing is dropped later. Two of the read's 12 senders lose two packets each. Their messages arrive after 1.87 ms and 4.41 ms,
and the other ten within about 0.26 ms. So the time is not that of repeated losses. The rates of those two QPs after the loss are the next thing to check.
