# An uploaded flow file ran as a web page

## How it showed

A flow file whose first column was called `<p>` was run on a cluster. Another site then sent a signed-in browser to the file's address, and its script deleted 4 of 4 saved runs.

## Cause

Files were served with no type, so the browser guessed HTML. They shared the pages' origin, and the API accepted the browser's sign-in.

## Fix

Every route of the API goes through `keep_from_browsers` in `cluster/server/routes.rs`. It refuses basic authentication, so no script in a browser can call the API with the
sign-in. It also marks each answer as an attachment, with `nosniff` and a sandbox, and files as `application/octet-stream`. Either half stops the attack.

## Test

`an_uploaded_file_is_never_served_as_a_page_or_to_a_browsers_sign_in` in `crates/cli/tests/cli/cluster/pages.rs` fails with the build from before the fix.

## Cost

A script that used basic authentication with the API must send a bearer token. The clients, workers and servers always did.
