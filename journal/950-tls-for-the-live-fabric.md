# TLS for the live fabric

## The problem

[Payloads crossed the network in clear text](bugs/payloads-cross-the-network-in-clear-text.md), a connection could be taken over once it was up, and a client that had only an address sent the token.
A live fabric's machines share a token and nothing else, and its Python client has only the standard library.

## The design

The end that is called draws a key when it starts. After a greeting in clear text it sends its certificate, with a proof of the token that covers it. The caller trusts only that certificate, and proves itself under TLS.
So nobody on the path can stand in for either end, and a token that leaks later opens no recorded traffic.

- **One crate, `tls`,** has the cluster's certificate code and one `Stream`. That serves sockets which block and sockets which are polled, and lets one thread read while another writes.
- **Nodes** use TLS unless the caller has their own machine's address. Links, copies of journals, the calls of a restarted NIC and questions for the fabric's id each had a handshake of their own, and now share one.
  Machines on different loopback addresses use TLS too, so every test of several machines covers it.
- **Our clients** always use it. A client cannot know whether a port on loopback is forwarded to another machine.
- **A NIC refuses `hello 1` and `hello 2` from another machine.** That breaks users' own clients there, and the changelog has the step. Journal 830 would have kept them, and so the hole.

No stored format has changed.

## What else was considered

None of these was built.

| Option | Why not |
|---|---|
| Certificate files, as `cluster setup` makes | Each machine is started by itself, and users would have to copy files to every machine and client |
| A key that is derived from the token, as in journal 830 | Python's standard library cannot derive one, so clients would need a second design |
| TLS with a pre-shared key | Python has it only from 3.13 |
| TLS from the first byte | The client could check the certificate only afterwards, and a caller without the token could make a node do handshakes |
| TLS within one machine too | Only root can listen there, and the fuzzer of links could forge only ciphertext |

## What it costs

These figures are from the test build, on 32 cores whose load was between 100 and 200. So CPU times are high and wall times are noisy, and no release build was measured.

The fabric had four hosts and four switches on two machines, at a pace of 1 ms. The same program ran with one address for both machines, which starts no TLS between nodes, and with two addresses. The two took turns, three times.
The sending client used TLS in both.

| | Without TLS | With TLS |
|---|---|---|
| CPU of the idle nodes, for each simulated ms | 0.368, 0.349, 0.345 s | 0.395, 0.354, 0.376 s |
| CPU of all nodes, to deliver 64 messages of 1 MiB | 7.5, 6.1, 6.3 s | 8.7, 9.6, 8.6 s |
| Wall time for those | 9.6, 8.8, 9.2 s | 9.6, 12.8, 9.9 s |
| `live up` | 1.05, 0.80, 0.73 s | 1.09, 1.19, 1.61 s |

By the medians, an idle fabric takes 8% more CPU, and one that carries data at its links' rate takes 39% more. Every hop and every copy of a journal encrypts the payload again. A single machine's nodes pay nothing.

| A Python client and its NIC | `hello 1` | `hello 3` |
|---|---|---|
| The NIC's CPU for one connection | 0.67, 0.77, 0.80 ms | 2.73, 2.67, 2.87 ms |
| The client's CPU for it | 0.29, 0.27, 0.28 ms | 6.7, 6.6, 6.9 ms |
| The client's CPU to read 32 MiB | 34, 15, 15 ms | 76, 95, 96 ms |

A greeting takes four round trips where `hello 1` takes one, and a link's takes three instead of two.

## A wrong guess

The first keys were P-384, which is rcgen's default, and a connection cost the NIC 2.83, 3.17 and 3.27 ms. I expected P-256 to remove most of that. It removed about 0.4 ms, which is near the noise.
The first table and the last row of the second were measured with P-384.
