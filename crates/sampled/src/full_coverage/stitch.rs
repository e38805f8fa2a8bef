//! Joins the outputs of successive spans into the records of one run.
//!
//! Messages and slices stay at the times of their spans, where they meet the right pauses and faults. One that crosses a
//! hand-over is moved by the lag that earlier spans have found. The operations of jobs wait for each other across the whole
//! run, so they come from a [`Replay`] of their durations.

use std::collections::BTreeMap;

use fabric_model::Fabric;
use fabric_model::ids::{MessageId, NodeId, QpId};
use fabric_model::record::{Ending, Event, Posting, Record, Slices};
use fabric_model::units::{Duration, Time};
use fabric_model::workload::LoadKind;
use fabric_model::workload::job::{Replay, Timing};
use fabric_records::Seam;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::counters::Counters;
use super::drift::{Carry, Lag};
use super::ledger::{Delivery, Sent};
use super::output::{Output, QpName};
use super::units::Unit;

/// The replay hands on its records once it has so many.
const RECORDS_PER_BATCH: usize = 1 << 17;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Stitcher {
    /// The time up to which the spans so far go.
    pub now: Time,
    pub transmissions: u64,
    pub seams: Vec<Seam>,
    pub counters: Counters,
    carries: FxHashMap<Unit, Carry>,
    /// When each message was delivered that a later span ends.
    deliveries: BTreeMap<MessageId, Time>,
    connections: Connections,
    timings: Timings,
    /// For each load of `[[training]]` by its first id, the sum of its lags, and the part of that which its last
    /// iteration's records lack.
    training: BTreeMap<u64, [Lag; 2]>,
    replay: Option<Replay>,
}

/// The QPs of the whole run.
#[derive(Default, Serialize, Deserialize)]
struct Connections {
    ids: FxHashMap<(NodeId, QpName), QpId>,
    /// For each host, how many messages each of its QPs has had.
    posted: FxHashMap<NodeId, Vec<u64>>,
    /// The ids of the present span's QPs, by those that they had there.
    #[serde(skip)]
    of_span: FxHashMap<(NodeId, QpId), QpId>,
}

/// The timings of each load and rank, by iteration and then by index. A large job has millions, so each is one word.
#[derive(Default, Serialize, Deserialize)]
struct Timings(FxHashMap<[u32; 2], Vec<u64>>);

impl Stitcher {
    /// Appends the records of the next span, whose hand-over was `from` then.
    pub fn add(&mut self, output: Output, from: Time, fabric: &Fabric, records: &mut Vec<Record>) {
        self.connections.begin_span(&output.qps);
        for mut record in output.events {
            if let Event::QpMoved { qp, .. }
            | Event::QpTraced { qp, .. }
            | Event::BackedOff { qp, .. } = &mut record.event
            {
                *qp = self.connections.of_span[&(record.node, *qp)];
            }
            records.push(record);
        }
        for sent in output.messages {
            self.add_message(sent, from, records);
        }
        for Delivery { id, unit, start, at } in output.deliveries {
            self.deliveries.insert(id, self.start_and_lag(unit, start, from).1.delayed(at));
        }
        for (first_id, node, slices) in output.slices {
            let Carry { lag, began, .. } = self.carry(Unit::Collective(first_id));
            let posting = self.connections.post(node, slices.posting, slices.count);
            let slices = Slices {
                posting: Posting { start: lag.delayed(posting.start), ..posting },
                began: began.min(lag.delayed(slices.began)),
                delivered: lag.delayed(slices.delivered),
                acked: lag.delayed(slices.acked),
                ..slices
            };
            records.push(Record {
                at: slices.acked,
                node,
                event: Event::SlicesEnded(slices.into()),
            });
        }
        for (key, timing, unit) in output.operations {
            let excess = unit.map_or(Carry::NONE, |it| self.carry(it)).excess();
            self.timings.set(key, timing, excess, fabric);
        }
        for (load, unit, lag) in output.of_training {
            let shown = self.carry(unit).lag;
            let [sum, lacking] = self.training.entry(load).or_default();
            (*lacking, sum.0) = (Lag(sum.0 - shown.0), sum.0 + lag.0);
        }
        let carries =
            output.carries.into_iter().map(|(unit, it)| (unit, self.carry(unit).then(it)));
        self.carries = carries.collect();
        self.counters.add(&output.counters);
        self.transmissions += output.transmissions;
        self.now = self.now.max(Time::ZERO + Duration::from_nanos(output.seam.at_ns));
        self.seams.push(output.seam);
    }

    fn carry(&self, unit: Unit) -> Carry {
        self.carries.get(&unit).copied().unwrap_or(Carry::NONE)
    }

    /// Returns when a message of a `unit` starts in the whole run, and its lag, if it has this `start` in the span that began `from` then.
    fn start_and_lag(&self, unit: Unit, start: Time, from: Time) -> (Time, Lag) {
        let carry = self.carry(unit);
        match unit {
            // It has the fluid model's start.
            Unit::Message(_) if start < from => (start, carry.excess()),
            _ => (carry.lag.delayed(start), carry.lag),
        }
    }

    fn add_message(&mut self, sent: Sent, from: Time, records: &mut Vec<Record>) {
        let Sent { unit, src, message, .. } = sent;
        let posting = self.connections.post(src, sent.posting, 1);
        let (start, lag) = self.start_and_lag(unit, posting.start, from);
        let delivered = self.deliveries.remove(&message.id).unwrap_or(lag.delayed(sent.delivered));
        // The recorder must meet a delivery before its ACK.
        let delivered = delivered.max(start);
        let acked = lag.delayed(sent.acked).max(delivered + Duration::from_picos(1));
        let (id, Posting { qp, sequence, .. }) = (message.id, posting);
        let backed_off = sent.backed_off.map(|at| lag.delayed(at).clamp(start, delivered));
        records.extend(backed_off.map(|at| Record {
            at,
            node: src,
            event: Event::BackedOff { id, qp },
        }));
        let event = Event::Delivered { id, src, qp, sequence };
        records.push(Record { at: delivered, node: message.dst, event });
        let posting = Some(Posting { start, ..posting });
        let event = Event::Ended { message, posting, ending: Ending::Acked };
        records.push(Record { at: acked, node: src, event });
    }

    /// Appends some more of the jobs' operations, once all spans have been added. Returns whether any may be left.
    pub fn replay_jobs(&mut self, fabric: &Fabric, records: &mut Vec<Record>) -> bool {
        let replay = self.replay.get_or_insert_with(|| Replay::new(&fabric.loads, &fabric.faults));
        let mut has_more = true;
        while has_more && records.len() < RECORDS_PER_BATCH {
            has_more = replay.step(&fabric.loads, |key| self.timings.get(key, fabric), records);
        }
        self.now = self.now.max(records.last().map_or(Time::ZERO, |it| it.at));
        has_more
    }

    /// See [`fabric_records::Sampling::late_ns`].
    pub fn late_ns(&self) -> BTreeMap<u64, i64> {
        self.training.iter().map(|(&load, [_, lacking])| (load, lacking.0 / 1000)).collect()
    }
}

impl Connections {
    fn begin_span(&mut self, qps: &[(NodeId, QpId, Option<QpName>)]) {
        self.of_span.clear();
        for &(host, id, name) in qps {
            let mut open = || {
                let all = self.posted.entry(host).or_default();
                all.push(0);
                QpId(all.len() as u32 - 1)
            };
            let in_run = match name {
                Some(name) => *self.ids.entry((host, name)).or_insert_with(open),
                None => open(),
            };
            self.of_span.insert((host, id), in_run);
        }
    }

    /// Returns a `posting` of so many messages as the whole run numbers it. Those inside a scale-up domain stay as they are.
    fn post(&mut self, host: NodeId, posting: Posting, count: u64) -> Posting {
        let Some(&qp) = self.of_span.get(&(host, posting.qp)) else { return posting };
        let posted = &mut self.posted.entry(host).or_default()[qp.0 as usize];
        Posting { qp, sequence: std::mem::replace(posted, *posted + count), ..posting }
    }
}

impl Timings {
    fn place([load, rank, iteration, index]: [u32; 4], fabric: &Fabric) -> usize {
        let LoadKind::Job(job) = &fabric.loads[load as usize].kind else { return 0 };
        iteration as usize * job.programs().of(rank).ops.len() + index as usize
    }

    fn set(&mut self, key: [u32; 4], timing: Timing, excess: Lag, fabric: &Fabric) {
        let (Timing::AfterLastRank(duration) | Timing::AfterOwnStart(duration)) = timing;
        let (all, place) = (self.0.entry([key[0], key[1]]).or_default(), Self::place(key, fabric));
        all.resize(all.len().max(place + 1), 0);
        let waits = matches!(timing, Timing::AfterLastRank(_));
        all[place] = excess.added_to(duration).as_picos() << 1 | u64::from(waits);
    }

    fn get(&self, key: [u32; 4], fabric: &Fabric) -> Timing {
        let word = self.0.get(&[key[0], key[1]]).and_then(|it| it.get(Self::place(key, fabric)));
        let word = word.expect("each communication has ended in one span");
        let duration = Duration::from_picos(word >> 1);
        if word & 1 == 1 {
            Timing::AfterLastRank(duration)
        } else {
            Timing::AfterOwnStart(duration)
        }
    }
}
