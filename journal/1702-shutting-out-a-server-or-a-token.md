# Shutting out a server or a token

Five holes let a removed server or an earlier token keep some way in. They get one rule: when `remove-server` or `change-token` returns, nothing that the old file could fetch opens anything,
and no command sends its token to a revoked certificate. Only the chosen options below were built.

## A new token

`change-token` only rewrote files, so the earlier token worked until every server had restarted, and again if one file came back.

| Option | Verdict |
|---|---|
| The command waits for the restarts | A restart of all servers waits for every one, so one absent server would stop the cluster |
| The servers restart themselves | The same |
| **Each running server takes the new hash up at once** | Chosen. The request is signed by a server's key, so whoever is being shut out cannot send one |

The store keeps the hashes of the earlier tokens. It notes a file's token only once most servers have taken it, so a mistyped one retires nothing.
A server whose store and file are both old has no quorum, and without one the token does not open the calls between servers.

The command cannot tell a silent server from one that is cut off from it alone. A minority can do nothing with the earlier token, so only a silent majority is a failure. A refused connection shows that no server runs there.

## The hand-over key

[Journal 941](941-servers-without-the-token.md) meant it to be only on servers' disks, but a certificate could ask for it. Servers already show it in every call to each other, so the callee now learns it from that, and the question is gone.
The key then goes only where the token goes too, which is to a listed address that shows a listed certificate. It cannot change with each removal, since a server from any history must be able to check it.

## The token and a revoked certificate

| Option | Verdict |
|---|---|
| A removal changes the token | Every worker and sweep would end, and an old `cluster.toml` must go on working |
| The client keeps the last list in a file | The first command after a removal has no such file, and workers often have no folder that they can write |
| The server only proves that it has the hand-over key | A server that was lost still has it |
| Only ask the others | The removed server is trusted whenever it alone answers |
| **Both** | Chosen |

The check is a layer of the connector, between the handshake and the first byte, so no caller can forget it and it is bound to the certificate of that very connection.
The question's bearer token is derived from the hash in the servers' files, so it tells a removed server nothing. The proof of the key names the certificate, so it cannot be passed on from an honest server.

The first draft ignored the word of a server that most of the file's servers had revoked. With a file of three of which two are removed, those two could then outvote the last and be sent the token.
So a word is ignored only if it comes without the key, and one with the key has revoked its speaker. A removed server that has its disk can thus make an old `cluster.toml` useless, but gets no token while another answers.

A server that is sent no token cannot say why it waits, which an existing test needed whenever that server had yet to learn the key. So its answer to the question has the reason, and the client's error repeats it.

## What is left

- Whoever has used a server's file before its removal had everything, and could have added a server or an authority. Only new keys undo that.
- A proof can be repeated by a server that has received it, and a lost server's disk has the key. Both end with the token.
- A client whose file names only one server has nobody else to ask.
- A client trusts removed servers that are most of its file if no other answers. They could not be told from a new cluster, whose servers have yet to learn the key.
