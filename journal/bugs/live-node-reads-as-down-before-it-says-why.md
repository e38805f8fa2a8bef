# A live node reads as down before it says why

`live status` could show a failed node as down with no error. `a_nic_whose_plug_in_fails_says_so` saw that once, at a load of about 400.

A node counts as running while it holds its lock. It gave up the lock when its loop returned, and only then wrote the error to its log.

It now keeps the lock until its process ends. The same test covers this, although it met the race only under load.
