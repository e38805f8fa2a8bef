//! The joined units that a NIC has under way. Each is sent as one *piece* on every QP of its [spread](crate::spread), and
//! is delivered and acknowledged with the last of them.

use std::num::NonZeroU32;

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

/// Identifies a [`Join`], and perhaps one of its pieces. The low byte is the least place that the piece can have among those, and
/// the rest is the index of the join, plus one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct JoinId(pub NonZeroU32);

impl JoinId {
    fn new(index: usize) -> Self {
        let bits = u32::try_from((index + 1) << u8::BITS).ok().and_then(NonZeroU32::new);
        Self(bits.expect("no NIC has millions of units under way"))
    }

    #[inline(always)]
    fn index(self) -> usize {
        (self.0.get() as usize >> u8::BITS).wrapping_sub(1)
    }

    /// Returns the id of the piece at this `place`, if this is that of a whole join.
    #[inline(always)]
    pub fn piece(self, place: usize) -> Self {
        Self(self.0 | place.min(u8::MAX.into()) as u32)
    }

    #[inline(always)]
    fn least_place(self) -> usize {
        usize::from(self.0.get() as u8)
    }

    /// Returns the id of the whole join.
    pub fn whole(self) -> Self {
        Self::new(self.index())
    }
}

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
            JoinId::new(self.all.len() - 1)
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

    /// Returns the join of an `id` that is only a guess.
    #[inline]
    pub fn find(&self, id: JoinId) -> Option<&Join> {
        self.all.get(id.index())?.as_ref()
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
        let ids = (0..).map(JoinId::new);
        self.all.iter().zip(ids).filter_map(|(join, id)| Some((id, join.as_ref()?)))
    }

    /// Starts loading a unit, or the piece of the `id` if the unit `is_loaded`.
    #[inline]
    pub fn prefetch(&self, id: JoinId, is_loaded: bool) {
        if !is_loaded {
            self.all.get(id.index()).inspect(|it| prefetch(*it));
        } else if let Some(piece) = self.find(id).and_then(|it| it.pieces.get(id.least_place())) {
            prefetch(piece);
        }
    }

    fn place(&mut self, id: JoinId) -> &mut Option<Join> {
        &mut self.all[id.index()]
    }

    /// Notes the delivery of a `piece`. If it is the last, that of its unit is added to the `deliveries`.
    #[inline]
    pub fn deliver(&mut self, piece: PieceDelivery, deliveries: &mut Vec<Delivery>) {
        let join = self.place(piece.join).as_mut().expect("a piece has its unit");
        join.piece_on(piece.join, piece.slot).delivered_at = piece.at;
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
        join.piece_on(id, slot).acked_at = acked_at;
        join.unended -= 1;
        join.unended == 0
    }

    #[inline]
    pub fn remove(&mut self, id: JoinId) -> Join {
        self.free.push(id.whole());
        self.place(id).take().expect("a unit ends once")
    }
}

impl Join {
    #[inline]
    fn piece_on(&mut self, id: JoinId, slot: u32) -> &mut Piece {
        let mut pieces = self.pieces[id.least_place()..].iter_mut();
        pieces.find(|it| it.slot == slot).expect("the QP has a piece")
    }
}
