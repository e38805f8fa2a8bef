# A live folder of 9a084fb was called corrupt

Found by an outside trial of upgrades.

## How it showed

`live up` said that a sound event log was corrupt, and advised deleting it. The messages stayed out of reach even then.

## Cause

Its plan looks like one of 95afe40e, but its journals, event logs and leaves' files all differ.

## Fix

`fabric.json` tells the two apart, since the first release lists no backups. Journals of format 2 are read like those of format 3. The rows of clients' messages move from the event logs to the journals, and each backup gets a copy.

## Test

The tests of `live::upgrade` now run on folders of all four releases. `the_first_releases_snapshots_keep_their_keys_their_inboxes_and_their_rows` covers journals that had been rewritten.

## Cost

Two more readers of old formats.
