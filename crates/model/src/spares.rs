//! The memory of packets that have ended their round trip, kept for the next to be sent.
//!
//! The last one in is still in the cache, which an allocator's choice seldom is.

use crate::packet::Body;

/// CNPs and grants travel one way, and would pile up here without a limit.
const MOST: usize = 4096;

#[derive(Debug, Default)]
#[expect(clippy::vec_box, reason = "the boxes are what is being kept")]
pub(crate) struct Spares(Vec<Box<Body>>);

impl Spares {
    pub const fn new() -> Self {
        Self(Vec::new())
    }

    #[inline(always)]
    pub fn keep(&mut self, body: Box<Body>) {
        if self.0.len() < MOST {
            self.0.push(body);
        }
    }

    /// A body with blank telemetry, and anything in its other fields.
    #[inline(always)]
    pub fn take(&mut self) -> Box<Body> {
        let mut body = self.0.pop().unwrap_or_default();
        body.telemetry.clear();
        body
    }
}
