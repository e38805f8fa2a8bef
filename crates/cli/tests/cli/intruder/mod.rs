//! What `docs/security.md` promises, tried by someone who means harm.

mod floods;
mod full_disks;
mod ports;
mod run_folders;

use crate::harness::TestDir;

/// Ends what a test has left running in the background, however the test ends.
struct Finally<'a>(&'a TestDir, String, &'a str);

impl Drop for Finally<'_> {
    fn drop(&mut self) {
        let Self(test_dir, wrapper, args) = self;
        test_dir.start_under(wrapper, args).wait();
    }
}
