//! What a NIC tells its operator when it cannot prove that its journal is the latest.
//!
//! Only a leaf that has kept running knows exactly how far a journal has got. If the leaf has
//! restarted too, the NIC takes the latest copy that any disk has, and those disks may all be old.
//! Once the NIC has reported that copy to its leaf, a later process could no longer tell that it
//! was ever in doubt. So the doubt is kept in files in the NIC's folder.

use std::io;
use std::path::{Path, PathBuf};

use fabric_messaging::Freshness;
use fabric_model::topology::NodeName;

use crate::folder::WARNING_FILE;

/// Exists from when the NIC finds its journal missing or corrupt until it has caught up.
const JOURNAL_LOST_FILE: &str = "journal-lost";

const NO_COPY: &str = "This NIC came back with an empty disk, its leaf had restarted, and no \
    backup had a copy of its journal. If it ever had a message, every copy of that is lost.";
const UNPROVEN_COPY: &str = "This NIC or its leaf came back with an old or empty disk, and both \
    had restarted. The NIC took the latest copy of its journal that it found, but cannot prove \
    that there was no later one. If a backup lost its disk too, confirmed messages or \
    acknowledgements may be missing.";

pub(super) struct RollbackWarning {
    dir: PathBuf,
    was_journal_lost: bool,
    assessed: Option<Freshness>,
}

impl RollbackWarning {
    pub fn open(dir: &Path) -> Self {
        Self {
            dir: dir.to_owned(),
            was_journal_lost: dir.join(JOURNAL_LOST_FILE).exists(),
            assessed: None,
        }
    }

    /// Records that the NIC has no journal of its own, which is also so in a new fabric.
    pub fn note_lost_journal(&mut self) -> io::Result<()> {
        self.was_journal_lost = true;
        self.write(JOURNAL_LOST_FILE, "")
    }

    /// Records how the NIC is catching up. This must come before it reports to its leaf.
    pub fn assess(&mut self, freshness: Freshness, has_restarted: bool) -> io::Result<()> {
        if self.assessed.replace(freshness) == Some(freshness) {
            return Ok(());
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

    /// Records that the NIC will serve without an answer from `node`, and `why`. A warning that is there
    /// already stays.
    pub fn note_unheard(&self, node: NodeName, why: &str) -> io::Result<()> {
        let text = format!(
            "This NIC cannot prove that its journal is the latest. It began to serve without an \
             answer from {node}, which {why}."
        );
        if self.dir.join(WARNING_FILE).exists() { Ok(()) } else { self.write(WARNING_FILE, &text) }
    }

    fn write(&self, name: &str, text: &str) -> io::Result<()> {
        fabric_durable::write(&self.dir.join(name), text.as_bytes())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fabric_durable::remove_file(&self.dir.join(name))
    }
}
