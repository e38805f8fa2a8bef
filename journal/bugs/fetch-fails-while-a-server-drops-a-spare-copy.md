# A fetch failed if its server dropped a spare copy at that moment

With more servers than copies, `runs fetch` exited with 3 for one of 267 saved results, and said that its file was missing. The file's holders had it. [The last check](../1600-the-last-check-from-outside.md) found it, and commit 8e71031c has it too.

A server makes sure of a copy in its own store, and then opens it. In between, the scrub could remove that copy as surplus. The error was one that a client takes as final.

That error is now `Unavailable`, so the client asks again or elsewhere. A file that no server has is still called missing.

The race takes up to a minute of requests to show. So `a_server_that_drops_its_copy_of_a_file_as_it_serves_it_does_not_call_that_missing` makes every third opening of one file fail. The race's script is `known-issues/cluster/fetch-fails-while-a-server-drops-a-spare-copy/repro` at commit 0d8d716b.
