//! The marks of a store's late copies. Each is an empty file, `late/<hash>.late`, which is as old as that copy.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use super::{Store, age_of, sync};
use crate::Hash;
use crate::error::{At, Result};

impl Store {
    /// The mark is durable before the copy is made.
    pub fn mark_as_late(&self, file: Hash) -> Result<()> {
        let (folder, mark) = (self.late_marks(), self.late_mark(file));
        fs::create_dir_all(&folder).and_then(|()| fs::write(&mark, [])).at(&mark)?;
        sync(&folder)
    }

    /// For how much of the last `period` the copy of this `file` has been here. One without a mark counts for all of it.
    pub fn held_for(&self, file: Hash, period: Duration) -> Duration {
        age_of(&self.late_mark(file)).map_or(period, |age| age.min(period))
    }

    pub fn remove_late_marks(&self, older_than: Duration) {
        for mark in fs::read_dir(self.late_marks()).into_iter().flatten().flatten() {
            if age_of(&mark.path()).is_some_and(|age| age >= older_than) {
                _ = fs::remove_file(mark.path());
            }
        }
    }

    fn late_mark(&self, file: Hash) -> PathBuf {
        self.late_marks().join(format!("{file}.late"))
    }

    fn late_marks(&self) -> PathBuf {
        self.dir.join("late")
    }
}
