//! What `docs/security.md` promises, tried by someone who means harm.

mod floods;
mod full_disks;
mod ports;
mod run_folders;

use crate::harness::Desk;

/// Ends what a test has left running in the background, however the test ends.
struct Finally<'a>(&'a Desk, String, &'a str);

impl Drop for Finally<'_> {
    fn drop(&mut self) {
        let Self(desk, wrapper, args) = self;
        desk.start_under(wrapper, args).wait();
    }
}
