# Other users could read a live fabric's messages

Found by a review of what the documents admitted.

## How it showed

Under a umask of 022, one `send` left its payload in eight files that any user could read.

## Cause

Only the files with a token were private. Journals and their backups took the umask.

## Fix

`fabric_durable::create_private_dir` closes a folder to other users, whether it is new or not. A node's folder and `nodes` go through it whenever a node starts, and in an upgrade.

## Test

`live::clients::no_other_user_can_enter_a_nodes_folder_even_if_it_was_put_there_open`. `live::upgrade` checks the same on the folders of all four releases.

## Cost

A node does not start in a folder that is open to others and that its user does not own. The error names the folder.
