//! Carries clear-to-sends without QPs. They are too small to load a link, and nothing waits for their ACKs,
//! so each is only delayed by the cables and the queues of its route.

use fabric_model::ecmp::QpOpener;
use fabric_model::ids::NodeId;
use fabric_model::workload::ReadyMessage;
use serde::{Deserialize, Serialize};

use crate::clock::Picos;
use crate::context::{Context, Delivery};
use crate::directory::Directory;
use crate::routing::{Address, Hops, by_hash};

/// What a [`Delivery`] has in place of a QP.
const NO_QP: u32 = u32::MAX;

/// The routes of one host's clear-to-sends, by destination, priority and channel.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct ClearToSends {
    ways: Directory<Way>,
    sent: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Way {
    /// It is empty if a fault has cut the route.
    links: Hops,
    latency: Picos,
    epoch: u32,
    class: u8,
}

impl ClearToSends {
    #[inline]
    pub fn prefetch(&self, key: u64) {
        self.ways.prefetch(key);
    }

    /// Sends a clear-to-send whose connection has this `key`. Returns false if it needs a QP,
    /// which is so if it has no route or will meet pauses.
    #[inline]
    pub fn send(
        &mut self,
        (src, key): (NodeId, u64),
        ready: &ReadyMessage,
        now: Picos,
        opener: &mut QpOpener,
        cx: &mut Context<'_>,
    ) -> bool {
        let way = self.ways.get_or_insert_with(key, || Way::new(src, ready, opener, cx));
        if way.epoch != cx.net.epoch {
            *way = Way::new(src, ready, opener, cx);
        }
        let wait = cx.board.wait_along(&way.links, way.class);
        if way.links.is_empty() || (wait > 0 && cx.board.has_pauses(&way.links, way.class)) {
            return false;
        }
        let at = now + way.latency + wait;
        cx.deliveries.push(Delivery {
            at,
            posted_at: now,
            src,
            qp: NO_QP,
            sequence: self.sent,
            envelope: ready.envelope(),
        });
        self.sent += 1;
        true
    }
}

impl Way {
    #[inline(never)]
    fn new(src: NodeId, ready: &ReadyMessage, opener: &mut QpOpener, cx: &Context<'_>) -> Self {
        let (net, message) = (cx.net, &ready.message);
        let path = opener.open(&net.routing.healthy, message, ready.channel, Some(0));
        let address = path.map(|(port, entropy)| Address { src, dst: message.dst, port, entropy });
        let route = address
            .and_then(|it| net.routing.route(it, &net.links, &mut by_hash))
            .unwrap_or_default();
        if net.corruption.ever_strikes(&route.data) {
            cx.board.has_corruption.set(true);
        }
        Self {
            latency: route.there(net.on_wire(message.bytes)),
            links: route.data,
            epoch: net.epoch,
            class: net.class_of(message.priority).expect("every priority of the load has a class"),
        }
    }
}
