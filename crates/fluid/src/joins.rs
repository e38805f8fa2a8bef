//! The joined units that a NIC has under way. Each is sent as one *piece* on every QP of its [spread](crate::spread), and
//! is delivered and acknowledged with the last of them.

use fabric_model::ids::NodeId;
use fabric_model::prefetch;
use fabric_model::workload::ReadyMessage;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::clock::Picos;
use crate::context::Delivery;
use crate::spread::Spread;

/// What a [`Delivery`] of a joined unit has in place of a QP.
pub(crate) const ALL_QPS: u32 = u32::MAX - 1;

/// The index of a [`Join`], plus one.
pub(crate) type JoinId = std::num::NonZeroU32;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Joins {
    all: Vec<Option<Join>>,
    free: Vec<JoinId>,
    /// How many there have been.
    count: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Join {
    pub unit: ReadyMessage,
    pub posted_at: Picos,
    /// The index of its spread.
    pub spread: u32,
    /// How many joined units its NIC had before it.
    pub sequence: u64,
    pub pieces: SmallVec<[Piece; 2]>,
    /// How many pieces have yet to arrive, and to end.
    pub undelivered: u32,
    unended: u32,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Piece {
    /// The index of its carrier in the spread, and that QP's slot.
    pub carrier: u32,
    pub slot: u32,
    /// The slot of the carrier's first member, which has the tally.
    pub first_member: u32,
    pub slices: u32,
    pub bytes: u64,
    /// When it arrives, and when its last ACK has. Each is [`NEVER`](crate::clock::NEVER) until it is known, and if the piece fails.
    pub delivered_at: Picos,
    pub acked_at: Picos,
}

/// The last byte of a piece will reach its receiver at a known time.
#[derive(Debug, Clone, Copy)]
pub(crate) struct PieceDelivery {
    pub at: Picos,
    pub src: NodeId,
    pub join: JoinId,
    /// The slot of its QP.
    pub slot: u32,
}

impl Joins {
    /// Adds a `unit`, and cuts it for the `spread` that has this `index`.
    #[inline]
    pub fn add(
        &mut self,
        unit: &ReadyMessage,
        posted_at: Picos,
        (index, spread): (u32, &mut Spread),
    ) -> JoinId {
        let id = self.free.pop().unwrap_or_else(|| {
            self.all.push(None);
            JoinId::new(self.all.len() as u32).expect("the list is not empty")
        });
        let sequence = self.count;
        self.count += 1;
        let join = self.place(id).insert(Join {
            unit: unit.clone(),
            posted_at,
            spread: index,
            sequence,
            pieces: SmallVec::new(),
            undelivered: 0,
            unended: 0,
        });
        spread.cut(unit, &mut join.pieces);
        (join.undelivered, join.unended) = (join.pieces.len() as u32, join.pieces.len() as u32);
        id
    }

    #[inline]
    pub fn find(&self, id: JoinId) -> Option<&Join> {
        self.all[id.get() as usize - 1].as_ref()
    }

    #[inline]
    pub fn get(&self, id: JoinId) -> &Join {
        self.find(id).expect("a piece has its unit")
    }

    #[inline]
    pub fn prefetch_free_list(&self) {
        self.free.last().inspect(|it| prefetch(*it));
    }

    #[inline]
    pub fn prefetch_free_place(&self) {
        self.free.last().inspect(|&&id| self.prefetch(id, false));
    }

    pub fn iter(&self) -> impl Iterator<Item = (JoinId, &Join)> {
        let ids = (1..).filter_map(JoinId::new);
        ids.zip(&self.all).filter_map(|(id, join)| Some((id, join.as_ref()?)))
    }

    /// Starts loading a unit, or its pieces if it `is_loaded`.
    #[inline]
    pub fn prefetch(&self, id: JoinId, is_loaded: bool) {
        let place = &self.all[id.get() as usize - 1];
        if !is_loaded {
            prefetch(place);
        } else if let Some(join) = place.as_ref().filter(|it| it.pieces.spilled()) {
            prefetch(&join.pieces[..]);
        }
    }

    fn place(&mut self, id: JoinId) -> &mut Option<Join> {
        &mut self.all[id.get() as usize - 1]
    }

    /// Notes the delivery of a `piece`. If it is the last, that of its unit is added to the `deliveries`.
    #[inline]
    pub fn deliver(&mut self, piece: PieceDelivery, deliveries: &mut Vec<Delivery>) {
        let join = self.place(piece.join).as_mut().expect("a piece has its unit");
        join.piece_on(piece.slot).delivered_at = piece.at;
        join.undelivered -= 1;
        if join.undelivered == 0 {
            deliveries.push(Delivery {
                at: join.pieces.iter().map(|it| it.delivered_at).fold(0, Picos::max),
                posted_at: join.posted_at,
                src: piece.src,
                qp: ALL_QPS,
                sequence: join.sequence,
                envelope: join.unit.envelope(),
            });
        }
    }

    /// Notes that the piece on the QP in this `slot` has ended, and returns whether it was the last.
    #[inline]
    pub fn end_piece(&mut self, id: JoinId, slot: u32, acked_at: Picos) -> bool {
        let join = self.place(id).as_mut().expect("a piece has its unit");
        join.piece_on(slot).acked_at = acked_at;
        join.unended -= 1;
        join.unended == 0
    }

    #[inline]
    pub fn remove(&mut self, id: JoinId) -> Join {
        self.free.push(id);
        self.place(id).take().expect("a unit ends once")
    }
}

impl Join {
    fn piece_on(&mut self, slot: u32) -> &mut Piece {
        self.pieces.iter_mut().find(|it| it.slot == slot).expect("the QP has a piece")
    }
}
