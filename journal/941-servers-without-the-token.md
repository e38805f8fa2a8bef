# Servers without the token

Servers, workers and users shared one token, so [a removed server's file still opened the API](bugs/removed-servers-token-still-opens-the-api.md). [Journal 700](700-leaving-a-cluster-without-a-loss.md) had revoked only its certificate.
Only the chosen options below were built.

## How a server proves itself

| Option | Verdict |
|---|---|
| A client certificate in the TLS handshake | A local cluster's API has no TLS. Browsers would be asked for a certificate. A revocation would not reach open connections, and a new server's authority could not bring its endorsements |
| A token of its own for each server | The others must learn its hash, also when they come back with old or empty disks, which is what the authorities and endorsements do already |
| **A signature by its certificate's key, sent as the bearer token** | Chosen. One mechanism serves both kinds of cluster, no client changes, and revocation is checked for each request |

A signature is verified once for each version of the list, and is then known by its hash. It signs the token's hash, and no time or address, so a server that has received it could repeat it.
That server also receives the users' token. Both end with `cluster change-token`.

A server's file keeps the key `token`, with a hash for its value. So the documented way to change the token, which was to write a new one into every file, still works.

## What a server that is not listed may do

| It shows | It may |
|---|---|
| A revoked certificate | Read the list and each server's status, since it must learn that it has been removed |
| A new certificate that a listed server has endorsed | Also ask to be added |
| The hand-over key | Tell its list, and offer records and files |

The hard case was the hand-over of journal 700. A removed server may have results from before a restore, and a merged record can be a deletion or a forged result.

| Option | Verdict |
|---|---|
| A revoked certificate may hand over | The file would still open the cluster |
| The operator must give the token | A server that was removed while it was away has obsolete records, so ordinary removals would wait for a person |
| A listed server vouches for it | All the servers of its history may be gone |
| **A key that is in its folder, and not in its file** | Chosen |

The key is a one-way function of the token, and the hash in the files is a one-way function of the key. So any server can check it with no state, in any history.
A server learns it from the first request with the token, or from a peer, and removes it when it has handed over. It also lets an added server tell its list to a first server that has come back empty and does not trust its authority yet.

## Found on the way

The others had never heard the certificate of a server that was removed before its first start. With another `number`, its file could join. `remove-server` now hands that certificate over.

## The upgrade

A server whose file has the token calls with it, since earlier releases take nothing else. Once every other server has taken its signature, it puts the hash in its file.
Copies of the earlier file cannot be reached, so the upgrade ends with `cluster change-token`, and `remove-server` warns when it meets such a file.

## What is left

- The disk of a server that was lost, and so never handed over, has the key until the token is changed.
- A server that starts with an empty disk and an old file trusts a removed certificate until it has heard another server.
