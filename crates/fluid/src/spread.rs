//! The QPs over which a NIC spreads the joined units for one peer: all QPs of the channels that are joined.
//!
//! Those that share a route meet the same queues and get like feedback. So one *bundle* takes their place. It is a QP whose
//! scheme acts for one of its members, and which sends as much as all of them. The members stay idle until a hand-over
//! gives them the bundle's messages and state. See `journal/1200-joined-units.md`.

use std::ops::Range;

use fabric_model::workload::ReadyMessage;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::clock::NEVER;
use crate::joins::Piece;
use crate::network::Network;
use crate::qp::Qp;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Spread {
    /// The slots of the QPs, channel after channel.
    pub members: Vec<u32>,
    pub carriers: SmallVec<[Carrier; 2]>,
    /// How many units have been cut.
    units: u32,
    /// Whether the members have had records, from which a report traces their paths.
    pub is_recorded: bool,
}

/// A bundle, or a QP that is in none.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Carrier {
    pub slot: u32,
    /// The slots of the QPs that it stands for.
    pub members: SmallVec<[u32; 4]>,
}

impl Spread {
    /// Sorts the `members` by route. `open_bundle` returns the slot of a new bundle for some of them.
    pub fn new(
        members: Vec<u32>,
        qps: &mut Vec<Qp>,
        net: &Network<'_>,
        mut open_bundle: impl FnMut(&[u32], &mut Vec<Qp>) -> u32,
    ) -> Self {
        let mut carriers = SmallVec::<[Carrier; 2]>::new();
        for &slot in &members {
            let is_alike =
                |it: &&mut Carrier| qps[it.slot as usize].can_bundle(&qps[slot as usize], net);
            match carriers.iter_mut().find(is_alike) {
                Some(carrier) => carrier.members.push(slot),
                None => carriers.push(Carrier { slot, members: smallvec![slot] }),
            }
        }
        for carrier in carriers.iter_mut().filter(|it| it.members.len() > 1) {
            carrier.slot = open_bundle(&carrier.members, qps);
        }
        Self { members, carriers, units: 0, is_recorded: false }
    }

    /// Returns whether a CNP has been sent to any bundle. Each member would have had other CNPs, and the slowest would hold its
    /// unit up.
    pub fn has_had_cnps(&self, qps: &[Qp]) -> bool {
        let mut bundles = self.carriers.iter().filter(|it| it.members.len() > 1);
        bundles.any(|it| qps[it.slot as usize].control.has_had_cnps())
    }

    /// Returns the spread in which every member sends for itself. The bundles only finish the pieces that they have.
    #[cold]
    pub fn without_bundles(&self) -> Self {
        let alone = |&slot: &u32| Carrier { slot, members: smallvec![slot] };
        Self { carriers: self.members.iter().map(alone).collect(), ..self.clone() }
    }

    /// Deals the slices of a `unit` evenly to the members, and adds their `pieces`. If some must get more, that is other ones each time.
    #[inline]
    pub fn cut(&mut self, unit: &ReadyMessage, pieces: &mut SmallVec<[Piece; 2]>) {
        let (slices, all) = (u64::from(unit.slices()), self.members.len() as u64);
        let mut dealt = u64::from(self.units) % all;
        let (mut slices_before, mut bytes_before) = (0, 0);
        self.units = self.units.wrapping_add(1);
        pieces.reserve_exact(self.carriers.len());
        for (carrier, it) in (0..).zip(&self.carriers) {
            dealt += it.members.len() as u64 * slices;
            let end = dealt / all;
            if end > slices_before {
                let bytes = part_of(unit.message.bytes.0, 0..end, slices);
                pieces.push(Piece {
                    carrier,
                    slot: it.slot,
                    first_member: it.members[0],
                    slices: (end - slices_before) as u32,
                    bytes: bytes - bytes_before,
                    delivered_at: NEVER,
                    acked_at: NEVER,
                });
                (slices_before, bytes_before) = (end, bytes);
            }
        }
    }
}

/// Returns some of so many `parts` of a `whole`. All parts add up to it exactly.
#[inline]
pub(crate) fn part_of(whole: u64, some: Range<u64>, parts: u64) -> u64 {
    let before = |part: u64| match whole.checked_mul(part) {
        Some(product) => product / parts,
        None => (u128::from(whole) * u128::from(part) / u128::from(parts)) as u64,
    };
    before(some.end) - before(some.start)
}
