//! The memory of packets that were written to a stream, kept for those that are read from one.
//!
//! A process that is one switch or NIC does little else, and allocators are slow to find memory that
//! is aligned to a cache line.

use std::cell::RefCell;

use serde::{Deserialize, Deserializer};

use crate::packet::{Arrival, Frame, Packet};
use crate::telemetry::Telemetry;

/// A node may send more than it gets.
const MOST: usize = 4096;

type Boxes<T> = RefCell<Vec<Box<T>>>;

thread_local! {
    static PACKETS: Boxes<Packet> = const { RefCell::new(Vec::new()) };
    static TELEMETRY: Boxes<Telemetry> = const { RefCell::new(Vec::new()) };
}

impl Arrival {
    /// Drops it, but leaves its memory to the next that this thread deserializes.
    pub fn recycle(self) {
        if let Frame::Packet(mut packet) = self.frame {
            packet.telemetry.take().into_iter().for_each(|it| TELEMETRY.with(|all| keep(all, it)));
            PACKETS.with(|all| keep(all, packet));
        }
    }
}

pub(crate) fn packet<'de, D: Deserializer<'de>>(from: D) -> Result<Box<Packet>, D::Error> {
    Packet::deserialize(from).map(|packet| PACKETS.with(|all| fill(all, packet)))
}

pub(crate) fn telemetry<'de, D: Deserializer<'de>>(
    from: D,
) -> Result<Option<Box<Telemetry>>, D::Error> {
    Ok(Option::deserialize(from)?.map(|telemetry| TELEMETRY.with(|all| fill(all, telemetry))))
}

fn keep<T>(boxes: &Boxes<T>, spare: Box<T>) {
    let mut boxes = boxes.borrow_mut();
    if boxes.len() < MOST {
        boxes.push(spare);
    }
}

fn fill<T>(boxes: &Boxes<T>, value: T) -> Box<T> {
    let Some(mut spare) = boxes.borrow_mut().pop() else { return Box::new(value) };
    *spare = value;
    spare
}
