# An intruder: the token held, and what stood around it did not

## The problem

Nobody had attacked the program from outside. I started all that can listen, listed the sockets with `ss`, and called each from
another network namespace. Then I read the code, and ran 19 commands on a `tmpfs` with 21 amounts of room each.
[docs/security.md](../docs/security.md) has the result.

No port off loopback answered without the token. These were wrong:

| Finding | How I knew |
|---|---|
| A report quoted the first line of any file that a run's `scenario.toml` named | `report` printed root's line of `/etc/shadow`. After `save`, a server's page quoted the server's own files |
| Over TLS, `serve` and servers agreed to HTTP/2 and then hung up | My control failed: `curl` got nothing with the *right* token, and nor did Chromium. Our own client and the tests offer only HTTP/1.1 |
| Callers without the token could hold every descriptor, or gigabytes | The table below |
| 256 silent callers kept a split run's guests out | Reading |
| A local cluster's etcd answered any user, and any web page | `curl` with another `Host` and `Origin` counted its keys |
| Each upload was allowed all the room that was free as it began, so several took etcd's reserve | Reading |
| `eprintln!` panics on a full disk or a closed pipe | Exit code 101. A live node died so, and could not say why |
| A full disk gave exit code 2 or 3, by when it struck. It left half a `report.html`, and an empty scenario that `init` then refused to replace | The `tmpfs` |
| A fetch onto a full disk asked the servers again for 20 s. A worker would have done so for ever | The same |
| A live fabric took a token of one character, and only on the command line | Reading |

No run was called finished that was not. URLs, file ids, tar entries, labels and input names all stayed in their folders.

## The door

`axum-server` gives no hold on a connection once it is accepted, and the fixes need one. So the door now has its own loop, around
`hyper` and `tokio-rustls`. That is about 100 more lines, and one library less.

Here 3,000 callers finish TLS and then stop in the middle of a header. The old build is a release and the new one is not.

| Limit on files | Header | Before | After |
|---|---|---|---|
| 2,048 | 10 B | all 2,048 in use, and a friend gets no answer | 528 in use, and a friend is answered |
| 20,000 | 60 kB | 3,016 in use, 557 MB | 1,040 in use, 215 MB |
| 20,000 | 400 kB | 3,016 in use, 2,120 MB | refused, 95 MB |

A deadline alone would not do, since a stranger can call again. Turning newcomers away when the room is full is what the split run did,
and it shuts out friends. Pushing out the oldest lets a fast flood push out a friend in mid-handshake, so it is the oldest *of the most crowded address*.

The live fabric pushes out its oldest strangers whatever their address. I expected a flood to keep a restarted node out. It did not: under
about 14,000 calls a second on loopback, a node rejoined in 0.1 s and a message took 0.3 s. I left it alone. A long round trip may fare worse.

## Telling a caller why

A socket that is closed with something unread is reset, and the answer is lost. Python's client sent 8 MB with a wrong token 20 times,
and saw 20 broken connections; now it sees 20 times 401. Our own client reads while it sends, and got the reason all 20 times even before.

Two handlers used to read the body to its end. That covered two refusals of many, and made a full server take in a whole file before it said no.
Now the answer goes first, and the door then reads and drops what is left, as nginx does: up to the largest file from a friend, and 8 MiB from a stranger.
Short bodies are read beforehand, or a cluster without a quorum would pay a TLS handshake for every refusal.

## TLS for a local etcd

etcd's `--cors` and `--host-whitelist` would stop a page from reading, but not from posting, and would not stop other users of a login node.
Client certificates stop both, and `setup` made them already. They cost the servers and their etcd a sixth more CPU. For a sweep of 400 tiny
runs on a busy machine that was 22.1 and 20.8 s, against 19.0 and 17.4 s without. The sweep took 34 and 36 s, against 32 and 35.

One fault test failed after this, when it signalled a process that was gone. By my reading, `status` had given the pid of an etcd from before
a restart: a server that answered was shown with whatever the ledger's mirror had. It is now shown only once the two agree.

## Not mended

etcd kept 3,000 silent callers on its client port, and logs about 250 bytes for each that it turns away. Its only remedy is to log no
warnings at all, so the documents ask for a firewall.
