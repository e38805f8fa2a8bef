# Two unfinished fixes of the live fabric

Journals [950](950-tls-for-the-live-fabric.md) and [951](951-proof-for-an-unused-nic.md) supersede this page.

Both fixes were written, but time ran out before the program was built with them. **No test ran, and neither is in the product.**
Only `fabric-messaging` was compiled. So this page gives designs, and no evidence that they work or that they fail.

## [Payloads in clear text](bugs/payloads-cross-the-network-in-clear-text.md)

The attempt used TLS 1.3 from rustls, with certificates from rcgen. The cluster uses both already.

- TLS starts after the greeting. If it came first, a certificate that is derived from the token would let any caller test guesses offline.
- Nodes on different machines start TLS after the `Challenge`, with an Ed25519 key that is derived from the token and the fabric's id. The dialler gives its proof only inside TLS. That covers links, copies of journals and the calls of a restarted NIC.
- A client says `hello 3`, which is like `hello 2`, but the NIC's proof also covers a certificate that it has drawn. The client trusts only that one, and says hello again inside TLS. Python's standard library has all that this needs. The proofs name other roles, so that a relay cannot change the 3 to a 2.
- `hello 1` and `hello 2` stay, in clear text. No stored format changes.
- A NIC reads and writes a client's socket on two threads, so the TLS session must not be locked while either waits. A node that polls must drain the decrypted bytes, which its socket no longer shows.
- The fuzzer of links needs nodes without TLS, or it would forge only ciphertext.
- rustls 0.23.49 marks its provider for ring as deprecated, which gave three warnings.

## [An unused NIC waits for a dead host](bugs/unused-nic-waits-for-a-dead-host-after-a-restart.md)

A NIC that catches up with no sign of a predecessor tells its leaves that it is the first process, and takes that back if a sign comes later. A leaf keeps this in memory only.
When the host rejoins, the leaf says that its LSN is exact even at 0. It does so only if it started from time zero, the fabric is past its start, and it has not found the fabric to be older than itself.
A NIC that hears this from every leaf has proof.

The case to test first is a rack and its spines that are replaced together while the rest is cut off, since they too meet at time zero. A wrong proof there would be worse than the wait.

## Not tried

`a_job_fails_as_in_a_measuring_run` is as loose as [journal 553](553-left-to-check.md) says, and that page's suspicions about the live fabric were not run.
By reading, a client that is given only an address does send the token, as `docs/security.md` states.
