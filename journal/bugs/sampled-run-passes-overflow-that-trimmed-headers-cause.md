# A sampled run passed an overflow that trimmed headers cause

## How it showed

A campaign of drawn scenarios found it. Under DCTCP with trimming and the profile `hpcc-ns3`, packets dropped tens of thousands of trimmed headers. A sampled run surely passed `overflow = "none"`.

## Cause

The fluid model had no queue of trimmed headers, and the gap for that queue was only for senders without a window or credit.

## Fix

The port that trims now has that queue. It takes its share of the link, counts in the pool and the peak, and delays the NACKs. If four times its peak is beyond a limit, the run has a gap. Later links do not carry the headers. In an incast of 100 senders, the deepest queue is now 2.5 to 3.9 MB under four schemes, where packets have 2.4 to 3.1 and the model had 0.6.

That alone did not find this overflow: packets had 15 MB of headers, and the model under 2. The profile matters only by its payload of 1,000 bytes, which overflows under the default profile too. With 1 KiB, DCTCP had 8.3 MB of headers for the model's 1.3, and Swift 6.6 for 1.3, while NSCC, HPCC and RCCC agreed.
We believe, from reading the code, that once headers wait longer than data, later ACKs reveal the loss first and free the window while the header still waits. So that is a gap too, except under NSCC and credit. The profile also has settings that [were never validated](../1732-what-was-never-validated.md).

## Test

`inputs::trimmed_headers_that_can_overflow_are_named_although_senders_have_windows` in the tests of `fabric-sampled`.
