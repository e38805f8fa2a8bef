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
use crate::joins::Join;
use crate::qp::Qp;
use crate::spread::{Spread, part_of};
use crate::tally::slices_of;

type Channels = StepBy<Range<u8>>;

impl Nic {
    #[inline(never)]
    pub(super) fn post_joined(
        &mut self,
        unit: &ReadyMessage,
        post: Post,
        channels: Channels,
        cx: &Context<'_>,
    ) {
        let key = (key_of(unit), channels.len() as u8, channels.clone().next_back());
        let index = match self.spread_indexes.get(&key) {
            Some(&index) if !self.spreads[index as usize].has_had_cnps(&self.qps) => index,
            earlier => {
                let spread = match earlier {
                    Some(&index) => self.spreads[index as usize].without_bundles(),
                    None => self.open_spread(unit, channels, cx),
                };
                self.spread_indexes.insert(key, self.spreads.len() as u32);
                self.spreads.push(spread);
                self.spreads.len() as u32 - 1
            }
        };
        let pieces = self.spreads[index as usize].cut(unit);
        pieces.iter().for_each(|it| self.qps[it.slot as usize].prefetch_for_posting());
        let id = self.completions.joins.add((unit.clone(), post.at), index, pieces.clone());
        pieces.iter().for_each(|it| self.qps[it.slot as usize].prefetch_place_of_message());
        let mut ready = unit.clone();
        for piece in &pieces {
            ready.message.bytes = Bytes(piece.bytes);
            self.post_to_qp(&ready, Post { slot: piece.slot, ..post }, Some(id), cx);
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
            for _ in 1..self.pools[&key].size {
                self.qp_for(key, &of_channel, cx);
            }
            members.extend_from_slice(&self.pools[&key].qps);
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
        join.pieces.iter().for_each(|piece| {
            let first = spread.carriers[piece.carrier as usize].members[0];
            prefetch(&self.qps[first as usize].tally);
        });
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
