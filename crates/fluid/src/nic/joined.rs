//! How a NIC posts [joined units](crate::joins) to their [spreads](crate::spread), and records them.

use std::iter::StepBy;
use std::ops::Range;

use fabric_model::ids::QpId;
use fabric_model::prefetch;
use fabric_model::record::Posting;
use fabric_model::units::{Bytes, Duration};
use fabric_model::workload::ReadyMessage;

use super::{Nic, append, key_of};
use crate::clock::{Picos, time};
use crate::context::{Context, Post};
use crate::joins::{Join, JoinId, Piece};
use crate::qp::Qp;
use crate::spread::{Spread, part_of};
use crate::tally::slices_of;

type Channels = StepBy<Range<u8>>;

/// Returns the key of the first pool of a `unit`, the number of its `channels` and the last of them, as one number.
#[inline]
pub(super) fn key_of_unit(unit: &ReadyMessage, mut channels: Channels) -> u64 {
    key_of(unit)
        | (channels.len() as u64) << 48
        | u64::from(channels.next_back().unwrap_or(0)) << 56
}

impl Nic {
    /// Starts loading the spread of a `unit`, if it has one. Its index takes the place of a slot in the `post`.
    #[inline]
    pub(super) fn prefetch_spread(
        &mut self,
        unit: &ReadyMessage,
        channels: Channels,
        post: &mut Post,
    ) {
        if let Some(&mut index) = self.spread_indexes.get_mut(key_of_unit(unit, channels)) {
            post.slot = index;
            prefetch(&self.spreads[index as usize]);
            self.completions.joins.prefetch_free_list();
        }
    }

    #[inline]
    pub(super) fn prefetch_carriers(&self, post: Post) {
        let Some(spread) = self.spreads.get(post.slot as usize) else { return };
        self.completions.joins.prefetch_free_place();
        for carrier in &spread.carriers {
            let qp = &self.qps[carrier.slot as usize];
            qp.prefetch_for_posting();
        }
    }

    #[inline(never)]
    pub(super) fn post_joined(
        &mut self,
        unit: &ReadyMessage,
        post: Post,
        channels: Channels,
        cx: &Context<'_>,
    ) {
        let key = key_of_unit(unit, channels.clone());
        let index = match self.spread_indexes.get_mut(key).copied() {
            Some(index) if !self.spreads[index as usize].has_had_cnps(&self.qps) => index,
            earlier => {
                let spread = match earlier {
                    Some(index) => self.spreads[index as usize].without_bundles(),
                    None => self.open_spread(unit, channels, cx),
                };
                *self.spread_indexes.get_or_insert_with(key, || 0) = self.spreads.len() as u32;
                self.spreads.push(spread);
                self.spreads.len() as u32 - 1
            }
        };
        let id =
            self.completions.joins.add(unit, post.at, (index, &mut self.spreads[index as usize]));
        let pieces = &self.completions.joins.get(id).pieces;
        pieces.iter().for_each(|it| self.qps[it.slot as usize].prefetch_place_of_message());
        for index in 0..pieces.len() {
            let Piece { slot, bytes, .. } = self.completions.joins.get(id).pieces[index];
            self.post_to_qp(unit, Post { slot, ..post }, Some((id.piece(index), Bytes(bytes))), cx);
        }
    }

    /// Opens all QPs of these `channels` that are not open yet, and the bundles for them.
    #[cold]
    fn open_spread(&mut self, unit: &ReadyMessage, channels: Channels, cx: &Context<'_>) -> Spread {
        let (mut members, mut of_channel) = (Vec::new(), unit.clone());
        for channel in channels {
            of_channel.channel = channel;
            let key = key_of(&of_channel);
            self.qp_for(key, &of_channel, cx);
            // A whole round leaves the pool's turn as it was.
            for _ in 1..self.pool(key).size {
                self.qp_for(key, &of_channel, cx);
            }
            members.extend_from_slice(&self.pool(key).qps);
        }
        for &slot in &members {
            let qp = &mut self.qps[slot as usize];
            qp.is_of_collective = true;
            if qp.epoch != cx.net.epoch {
                qp.follow_routes(cx);
            }
        }
        Spread::new(members, &mut self.qps, cx.net, |members, qps| {
            let (first, slot) = (&qps[members[0] as usize], qps.len() as u32);
            let mut bundle = Qp::new((first.id, slot), first.address, unit, cx);
            bundle.is_of_collective = true;
            bundle.control.members = members.len() as u16;
            append(bundle, qps);
            slot
        })
    }

    /// Starts loading what the end of a piece needs, once its joined unit is loaded.
    #[inline]
    pub fn prefetch_for_ending(&self, id: JoinId) {
        let Some(join) = self.completions.joins.find(id) else { return };
        if join.pieces.spilled() {
            self.completions.joins.prefetch(id, true);
        } else {
            prefetch(&self.spreads[join.spread as usize]);
            join.pieces.iter().for_each(|it| prefetch(&self.qps[it.first_member as usize].tally));
        }
    }

    /// Returns the posting by which records know a `join` as a whole.
    pub fn posting_of(&self, join: &Join) -> Posting {
        let qp = &self.qps[self.spreads[join.spread as usize].members[0] as usize];
        Posting {
            start: time(join.posted_at),
            qp: QpId(qp.id),
            sequence: qp.posted + join.sequence,
        }
    }

    /// Adds a `join` that has been acknowledged `now` to the tallies. Its receiver first `cleared` this host to send then.
    ///
    /// A report traces each QP's path from the QPs that were opened before it. So the first unit of a spread counts for all
    /// members of a bundle. Later ones count for its first, which has the same route.
    pub fn tally_joined(&mut self, join: &Join, cleared: Picos, now: Picos, cx: &mut Context<'_>) {
        let (fabric, spread) = (cx.net.fabric, &mut self.spreads[join.spread as usize]);
        let is_first = !std::mem::replace(&mut spread.is_recorded, true);
        let mut ids_per_channel = None;
        join.pieces.iter().for_each(|piece| prefetch(&self.qps[piece.first_member as usize].tally));
        let posting = Posting { start: time(join.posted_at), qp: QpId(0), sequence: 0 };
        for piece in &join.pieces {
            let members = &spread.carriers[piece.carrier as usize].members;
            let count = if is_first { members.len().min(piece.slices as usize) } else { 1 } as u64;
            let whole =
                slices_of(&join.unit, posting, cleared, [piece.delivered_at, piece.acked_at]);
            for (index, &slot) in (0..count).zip(members) {
                let share =
                    |all| if count == 1 { all } else { part_of(all, index..index + 1, count) };
                let (qp, mut slices) = (&mut self.qps[slot as usize], whole);
                slices.count = share(piece.slices.into());
                let in_flight = part_of(whole.in_flight.as_picos(), 0..slices.count, whole.count);
                slices.in_flight = Duration::from_picos(in_flight);
                slices.first.bytes = Bytes(share(piece.bytes));
                if qp.tally.extend(&slices) {
                    continue;
                }
                slices.posting = Posting { qp: QpId(qp.id), sequence: qp.posted, ..posting };
                if is_first || spread.carriers.iter().any(|it| it.members.len() == 1) {
                    let ids = ids_per_channel
                        .get_or_insert_with(|| join.unit.ids_per_channel(&fabric.loads));
                    slices.first.id.0 += u64::from(qp.channel - join.unit.channel) * *ids;
                }
                if qp.tally.begin(slices, (now, self.host), cx) {
                    self.qps[piece.slot as usize].has_backed_off = false;
                }
            }
        }
    }
}
