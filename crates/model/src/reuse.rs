//! The memory of packets that were written to a stream, kept for those that are read from one.
//!
//! A process that is one switch or NIC does little else, and allocators are slow to find memory that
//! is aligned to a cache line.

use std::cell::RefCell;

use serde::{Deserialize, Deserializer};

use crate::packet::{Arrival, Body, Frame};
use crate::spares::Spares;

thread_local! {
    static SPARES: RefCell<Spares> = const { RefCell::new(Spares::new()) };
}

impl Arrival {
    /// Drops it, but leaves its memory to the next that this thread deserializes.
    pub fn recycle(self) {
        if let Frame::Packet(packet) = self.frame {
            SPARES.with_borrow_mut(|spares| spares.keep(packet.body));
        }
    }
}

pub(crate) fn body<'de, D: Deserializer<'de>>(from: D) -> Result<Box<Body>, D::Error> {
    let mut body = SPARES.with_borrow_mut(Spares::take);
    *body = Body::deserialize(from)?;
    Ok(body)
}
