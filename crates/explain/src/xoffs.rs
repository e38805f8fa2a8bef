//! Which queues each paused link had fed, as its peer recorded when it sent XOFF.

use fabric_records::{Error, PortRow, Records, XoffRow};

use super::pauses::{ByQueue, word_of};

/// The PG, the time, the first port and the further ports of each row.
pub(super) struct Xoffs(ByQueue<4>);

impl Xoffs {
    pub fn of(records: &Records) -> Result<Self, Error> {
        let mut sorter = records.xoffs.sorter().with_room_for(records.xoffs.len());
        records.xoffs.for_each(
            |&XoffRow { at_ns, node, ingress_port, priority, port, more_ports }| {
                sorter.push([
                    word_of(((node, ingress_port), priority)),
                    at_ns,
                    port.into(),
                    more_ports,
                ]);
            },
        )?;
        Ok(Self(ByQueue::of(&sorter.sort(), records)))
    }

    /// Whether `link` had packets waiting at its peer's `egress` port, when the peer sent the XOFF for a
    /// pause that began at `from_ns`. Estimates and the folders of earlier versions do not say.
    pub fn had_fed(&self, link: &PortRow, priority: u8, from_ns: u64, egress: u16) -> Option<bool> {
        let (node, ingress_port) = (link.peer, link.peer_port);
        let (items, all) = (&self.0.items, self.0.range(((node, ingress_port), priority)));
        let sent_by_ns = from_ns.saturating_sub(link.delay_ps / 1_000);
        let end = items.partition_point(all.clone(), |[_, at_ns, ..]| at_ns <= sent_by_ns);
        let mut rows = (all.start..end).rev().map(|index| items.get(index)).peekable();
        let &[_, last_ns, ..] = rows.peek()?;
        Some(rows.take_while(|row| row[1] == last_ns).any(|[_, at_ns, port, more_ports]| {
            let port = port as u16;
            XoffRow { at_ns, node, ingress_port, priority, port, more_ports }.has_port(egress)
        }))
    }
}
