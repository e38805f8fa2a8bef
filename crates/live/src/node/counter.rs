//! Where a host's post office meets its NIC: parcels both ways, and marks to and from the leaf.

use std::path::Path;

use anyhow::{Result, anyhow};
use fabric_model::ids::{ConnectionId, MessageId, NodeId, Priority, TagId};
use fabric_model::parcel::Parcel;
use fabric_model::record::{Ending, Event, Posting, Record};
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::workload::Message;
use fabric_post::{Config, LastCommit, Note, Office};

use super::device::Device;
use super::links::{Links, News};
use super::lobby::listen;
use super::wire::Message as Word;
use crate::diary::{Diary, Entry};
use crate::plan::Plan;
use crate::wiring::witness_of;

/// Keeps clients' messages apart from the scenario's in the record.
const CLIENT_IDS: u64 = 1 << 63;

pub(super) struct Counter {
    host: NodeId,
    tag: TagId,
    office: Office,
    witness: Option<NodeId>,
    /// The highest mark that the witness has or has been sent, once it has spoken on this connection.
    reported: Option<u64>,
    /// Voids the notes of a commit that the journal has lost. It waits for the witness, since if
    /// that has seen the commit, the notes are true and the journal is refused.
    retraction: Option<Entry>,
}

impl Counter {
    pub fn open(dir: &Path, plan: &Plan, host: NodeId) -> Result<Self> {
        let (topology, nic) = (&plan.fabric.topology, &plan.fabric.settings.nic);
        let config = Config {
            dir: dir.to_owned(),
            host: host.0,
            hosts: topology
                .hosts()
                .filter(|&it| topology.connects(host, it))
                .map(|it| it.0)
                .collect(),
            fabric_id: plan.id,
            resend_after_ns: (nic.retransmit_timeout * 2).as_nanos(),
            give_up_after_ns: nic.give_up_after.as_nanos(),
            token: plan.token.clone(),
        };
        let listener = listen(plan.layout.listening_address(plan.layout.client_address(host)))?;
        let office = Office::open(config, listener)?;
        let witness = witness_of(&plan.fabric, host);
        Ok(Self { host, tag: plan.client_tag, office, witness, reported: None, retraction: None })
    }

    /// Adds to the diary and its `entries` what the last life committed but had no time to write
    /// down. It goes under the commit's time, which may be later than any that the diary knows.
    pub fn complete(&mut self, diary: &mut Diary, entries: &mut Vec<Entry>) -> Result<()> {
        let mark = self.office.mark();
        let lost = entries.iter().rfind(|entry| entry.is_note_beyond(mark));
        self.retraction = lost.map(|note| Entry::Retraction { at: note.at(), mark });
        let LastCommit { at_ns, notes } = self.office.last_commit();
        let at = Time::ZERO + Duration::from_nanos(*at_ns);
        for note in notes {
            let event = self.event(note)?;
            let is_it = |entry: &Entry| matches!(entry, Entry::Note { record, .. } if record.event == event);
            if !entries.iter().rev().any(is_it) {
                let entry = Entry::Note { mark, record: Record { at, node: self.host, event } };
                diary.add(entry.clone());
                entries.push(entry);
            }
        }
        diary.flush()
    }

    pub fn is_vouched_for(&self) -> bool {
        self.reported.is_some()
    }

    pub fn hear(&mut self, peer: NodeId, news: &News, diary: &mut Diary) -> Result<()> {
        match *news {
            _ if Some(peer) != self.witness => {}
            News::Joined => self.reported = None,
            News::Witnessed(mark) => {
                self.office.witnessed(mark)?;
                self.reported = self.reported.max(Some(mark));
                if let Some(retraction) = self.retraction.take() {
                    diary.add(retraction);
                    diary.flush()?;
                }
            }
            News::Mark(_) => {}
        }
        Ok(())
    }

    /// Gives the office what the NIC has done up to `now`, and the NIC what the office would send.
    pub fn serve(
        &mut self,
        now: Time,
        device: &mut Device<'_>,
        links: &mut Links<'_>,
        diary: &mut Diary,
    ) -> Result<()> {
        device.out.parcels.drain(..).for_each(|(src, bytes)| self.office.receive(src.0, bytes));
        let moving = device.out.moving.drain(..).filter_map(Parcel::ticket_of);
        moving.for_each(|ticket| self.office.moved(ticket));
        for record in &device.out.records {
            if let Event::Ended { message, ending, .. } = record.event
                && let Some(ticket) = Parcel::ticket_of(message.id)
            {
                self.office.sent(ticket, now.as_nanos(), ending == Ending::Acked);
            }
        }
        let (parcels, notes) = self.office.poll(now.as_nanos())?;
        let mark = self.office.mark();
        for note in notes {
            let record = Record { at: now, node: self.host, event: self.event(&note)? };
            diary.add(Entry::Note { mark, record });
        }
        for fabric_post::Parcel { ticket, dst, priority, bytes } in parcels {
            device
                .post(now, Parcel { ticket, dst: NodeId(dst), priority: class(priority)?, bytes });
        }
        if self.reported.is_some_and(|reported| reported < mark)
            && let Some(witness) = self.witness.and_then(|id| links.neighbour(id))
        {
            witness.tell(&Word::Mark(mark));
            self.reported = Some(mark);
        }
        Ok(())
    }

    fn event(&self, note: &Note) -> Result<Event> {
        Ok(match *note {
            Note::Delivered { id, src, priority, sequence, .. } => Event::Delivered {
                id: MessageId(CLIENT_IDS | id),
                src: NodeId(src),
                connection: stream(self.host.0, priority),
                sequence,
            },
            Note::Ended { id, dst, priority, sequence, bytes, started_ns, is_delivered } => {
                let start = Time::ZERO + Duration::from_nanos(started_ns);
                Event::Ended {
                    message: Message {
                        id: MessageId(CLIENT_IDS | id),
                        dst: NodeId(dst),
                        bytes: Bytes(bytes),
                        priority: class(priority)?,
                        tag: self.tag,
                    },
                    posting: Some(Posting { start, connection: stream(dst, priority), sequence }),
                    ending: if is_delivered { Ending::Acked } else { Ending::Failed },
                }
            }
        })
    }
}

fn class(priority: u8) -> Result<Priority> {
    priority.try_into().map_err(|problem: String| anyhow!(problem))
}

/// In the record, clients' messages to one host at one priority are one connection, through all
/// restarts. No connection of a NIC has such a number.
fn stream(dst: u32, priority: u8) -> ConnectionId {
    ConnectionId(1 << 31 | dst << 3 | u32::from(priority))
}
