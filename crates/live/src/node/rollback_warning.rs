//! What a NIC tells its operator when it cannot prove that its journal is the latest.
//!
//! Only a leaf that has kept running knows exactly how far a journal has got. If the leaf has
//! restarted too, the NIC takes the latest copy that any disk has, and those disks may all be old.
//! Once the NIC has reported that copy to its leaf, a later process could no longer tell that it
//! was ever in doubt. So the doubt is kept in files in the NIC's folder.

use std::io;
use std::path::{Path, PathBuf};

use fabric_messaging::Freshness;

use crate::folder::WARNING_FILE;

/// Exists from when the NIC finds its journal missing or corrupt until it has caught up.
const JOURNAL_LOST_FILE: &str = "journal-lost";
/// Exists from when the NIC has caught up without proof until every other host has answered it.
const UNVERIFIED_FILE: &str = "journal-unverified";

const NO_COPY: &str = "This NIC came back with an empty disk, its leaf had restarted, and no \
    backup had a copy of its journal. If it ever had a message, every copy of that is lost.";
const UNPROVEN_COPY: &str = "This NIC or its leaf came back with an old or empty disk, and both \
    had restarted. The NIC took the latest copy of its journal that it found, but cannot prove \
    that there was no later one. If a backup lost its disk too, confirmed messages or \
    acknowledgements may be missing.";

pub(super) struct RollbackWarning {
    dir: PathBuf,
    was_journal_lost: bool,
    is_unverified: bool,
    has_assessed: bool,
}

impl RollbackWarning {
    pub fn open(dir: &Path) -> Self {
        Self {
            dir: dir.to_owned(),
            was_journal_lost: dir.join(JOURNAL_LOST_FILE).exists(),
            is_unverified: dir.join(UNVERIFIED_FILE).exists(),
            has_assessed: false,
        }
    }

    /// Records that the NIC has no journal of its own, which is also so in a new fabric.
    pub fn note_lost_journal(&mut self) -> io::Result<()> {
        self.was_journal_lost = true;
        self.write(JOURNAL_LOST_FILE, "")
    }

    /// Records how the NIC is catching up. This must come before it reports to its leaf.
    pub fn assess(&mut self, freshness: Freshness, has_restarted: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.has_assessed, true) {
            return Ok(());
        }
        if has_restarted && freshness != Freshness::Proven {
            self.is_unverified = true;
            self.write(UNVERIFIED_FILE, "")?;
        }
        match freshness {
            Freshness::Doubtful => self.write(WARNING_FILE, UNPROVEN_COPY)?,
            Freshness::NoCopy if has_restarted && self.was_journal_lost => {
                self.write(WARNING_FILE, NO_COPY)?;
            }
            _ => {}
        }
        self.remove(JOURNAL_LOST_FILE)
    }

    /// Whether a host that has not yet answered could show that the journal is old.
    pub fn is_unverified(&self) -> bool {
        self.is_unverified
    }

    /// Records that every other host has compared its journal with this NIC's.
    pub fn note_verified(&mut self) -> io::Result<()> {
        self.is_unverified = false;
        self.remove(UNVERIFIED_FILE)
    }

    fn write(&self, name: &str, text: &str) -> io::Result<()> {
        fabric_durable::write(&self.dir.join(name), text.as_bytes())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fabric_durable::remove_file(&self.dir.join(name))
    }
}
