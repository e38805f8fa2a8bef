//! Which runs may send a server their checkpoints now. It does no I/O, and is told the time.
//!
//! A run can write megabytes of log in a second, so a thousand runs write more than a few servers can take.
//! A server therefore takes few checkpoints at once, and prefers those that save the most work.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use crate::Hash;

/// So many uploads keep a server's link and disk busy, and leave it time for everything else.
const UPLOADS_AT_ONCE: usize = 3;
/// A run that has stopped waits for its upload, so a server takes more of those.
const LAST_UPLOADS_AT_ONCE: usize = 8;
/// A run need not wait for the uploads of runs that have less than its unsaved time over this.
const PRECEDENCE: u32 = 4;
/// An upload that has sent nothing for this long has ended.
const MAX_SILENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Uploads(HashMap<Hash, Upload>);

struct Upload {
    /// See [`crate::api::PublishCheckpoints::unsaved`].
    unsaved: Option<Duration>,
    heard: Instant,
}

impl Uploads {
    /// Whether the upload of a `run` may begin or go on. A server that `is_strained` takes fewer.
    pub fn admit(
        &mut self,
        run: Hash,
        unsaved: Option<Duration>,
        is_strained: bool,
        now: Instant,
    ) -> bool {
        self.0.retain(|_, it| now - it.heard < MAX_SILENCE);
        let goes_first = |other: &&Upload| match unsaved {
            Some(own) => other.unsaved.is_none_or(|it| it >= own / PRECEDENCE),
            None => other.unsaved.is_none(),
        };
        let limit = match unsaved {
            None => LAST_UPLOADS_AT_ONCE,
            Some(_) if is_strained => 1,
            Some(_) => UPLOADS_AT_ONCE,
        };
        let is_admitted =
            self.0.contains_key(&run) || self.0.values().filter(goes_first).count() < limit;
        if is_admitted {
            self.0.insert(run, Upload { unsaved, heard: now });
        }
        is_admitted
    }

    pub fn note_blob(&mut self, run: Hash, now: Instant) {
        self.0.entry(run).and_modify(|it| it.heard = now);
    }

    pub fn end(&mut self, run: Hash) {
        self.0.remove(&run);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_runs_upload_a_few_at_a_time_and_hold_up_none_that_has_more_to_lose() {
        let (mut uploads, now) = (Uploads::default(), Instant::now());
        let mut runs = (0u32..).map(|it| Hash::of(&it.to_le_bytes()));
        let mut admitted = |seconds: Option<u64>, now| {
            let unsaved = seconds.map(Duration::from_secs);
            runs.by_ref().take(1000).filter(|&run| uploads.admit(run, unsaved, false, now)).count()
        };
        let counts = [Some(10), Some(30), Some(600), None, Some(3600)].map(|it| admitted(it, now));
        assert_eq!(counts, [UPLOADS_AT_ONCE, 0, UPLOADS_AT_ONCE, LAST_UPLOADS_AT_ONCE, 0]);
        assert_eq!(admitted(Some(10), now + MAX_SILENCE), UPLOADS_AT_ONCE);
    }

    #[test]
    fn an_upload_keeps_its_place_while_it_sends_blobs_and_frees_it_when_it_ends() {
        let (mut uploads, began) = (Uploads::default(), Instant::now());
        let ([first, second], unsaved) = ([b"1", b"2"].map(|it| Hash::of(it)), Some(MAX_SILENCE));
        assert!(uploads.admit(first, unsaved, true, began));
        uploads.note_blob(first, began + MAX_SILENCE / 2);

        let now = began + MAX_SILENCE;
        assert!(!uploads.admit(second, unsaved, true, now));
        assert!(uploads.admit(first, unsaved, true, now));
        uploads.end(first);
        assert!(uploads.admit(second, unsaved, true, now));
    }
}
