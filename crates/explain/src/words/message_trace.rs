//! One message's trace in plain words.

use comfy_table::CellAlignment;
use fabric_measure::phrases::{capitalised, counted};
use fabric_measure::text::{bullets, printable, table_of};
use fabric_measure::units::{Bytes, Nanos, Timestamp};
use fabric_measure::{delivered_ns, slowdown};

use super::episodes::name_tag;
use crate::{Hop, MessageTrace, Reordering, TrafficKind};

/// A share of a message's time, or of a link, that is too small to be given as a reason.
const SLIGHT: f64 = 0.1;
/// A lower bound on the use of a link is worth giving only if it is above this share.
const MOSTLY: f64 = 0.5;

impl MessageTrace {
    /// All of it for a terminal, with no final newline.
    pub fn text(&self, heading: &str) -> String {
        let message = &self.message;
        let (bytes, tag) = (Bytes::from(message.bytes), name_tag(&message.tag));
        let (id, src, dst) = (message.id, self.src_name, self.dst_name);
        let started =
            message.start_ns.map(|at_ns| format!(", started at {}", Timestamp::from(at_ns)));
        let mut points = vec![
            format!(
                "Message {id} is {bytes}, {tag}, from {src} to {dst}{}.",
                started.unwrap_or_default()
            ),
            format!("It {}.", self.outcome()),
        ];
        if !message.uses_network() {
            let way = "Its hosts are in one scale-up domain, so it uses no port of the network.";
            points.push(way.to_owned());
        }
        points.extend(self.obstacles().into_iter().map(|obstacle| capitalised(&obstacle) + "."));
        if !self.hops.is_empty() {
            points.extend(self.doubts().map(str::to_owned));
        }
        let table = (!self.hops.is_empty()).then(|| self.table());
        Vec::from_iter(bullets(heading, &points).into_iter().chain(table)).join("\n")
    }

    /// What it met, in a few sentences, as the slowest of its kind.
    pub fn brief(&self, traffic_kind: TrafficKind) -> String {
        let kind = match traffic_kind {
            TrafficKind::Reads => "of a read",
            TrafficKind::Writes => "of a write",
            TrafficKind::Collectives => "of a collective",
            TrafficKind::Jobs => "of a training job",
            TrafficKind::Other => "outside reads, writes and collectives",
        };
        let obstacles = self.obstacles();
        let obstacles =
            String::from_iter(obstacles.iter().map(|it| format!(" {}.", capitalised(it))));
        let (id, outcome) = (self.message.id, self.outcome());
        format!("The slowest message {kind} (id {id}) {outcome}.{obstacles}")
    }

    fn elapsed_ns(&self) -> Option<u64> {
        delivered_ns(&self.message)?;
        Some(self.message.acked_ns?.saturating_sub(self.message.start_ns?))
    }

    fn outcome(&self) -> String {
        let message = &self.message;
        match (self.elapsed_ns(), message.start_ns) {
            (Some(ns), _) => {
                format!("took {}, {} its time alone", Nanos::from(ns), slowdown(message))
            }
            (None, Some(_)) => format!("was not delivered ({})", message.outcome),
            (None, None) => format!("never started ({})", message.outcome),
        }
    }

    /// What can account for a real part of its time.
    fn obstacles(&self) -> Vec<String> {
        let matters = |ns: u64| ns as f64 > SLIGHT * self.elapsed_ns().unwrap_or(0) as f64;
        let most_paused = self.hops.iter().max_by_key(|hop| hop.paused_ns);
        let paused = most_paused.filter(|hop| matters(hop.paused_ns)).map(describe_pauses);
        let late_ack = self.late_ack.as_ref().filter(|ack| matters(ack.time_ns)).map(|ack| {
            let place = ack.worst_hop.as_ref().map(|hop| {
                let queue = Bytes::from(hop.peak_queue_bytes);
                let what = match hop.paused_ns as f64 > SLIGHT * ack.time_ns as f64 {
                    true => describe_pauses(hop),
                    false if hop.peak_queue_bytes == 0 => return String::new(),
                    false => format!("{} had a queue of {queue}", hop.port),
                };
                format!(", while on a path that ACKs can take, {what}")
            });
            format!(
                "its data arrived after {}, but the ACK took another {}{}",
                Nanos::from(self.elapsed_ns().unwrap_or(0).saturating_sub(ack.time_ns)),
                Nanos::from(ack.time_ns),
                place.unwrap_or_default()
            )
        });
        // The ACKs may have taken another port, so this is given only for a slow message whose data
        // was not paused itself.
        let is_slow = self.elapsed_ns().is_none_or(|ns| ns / 2 > self.message.ideal_ns);
        let paused = paused.or_else(|| {
            let hop =
                self.worst_ack_hop.as_ref().filter(|hop| is_slow && matters(hop.paused_ns))?;
            Some(format!(
                "its scheme depends on prompt ACKs, and on a path that they can take, {}",
                describe_pauses(hop)
            ))
        });
        let busiest = self.hops.iter().max_by(|a, b| a.others_share.total_cmp(&b.others_share));
        let shared = busiest.filter(|hop| hop.others_share > SLIGHT).map(|hop| {
            let others = counted(hop.other_connections, "other QP");
            if hop.are_others_complete {
                return format!(
                    "{others} took about {} of {}",
                    percent(hop.others_share),
                    hop.port
                );
            }
            let busy = (hop.min_busy_share > MOSTLY).then(|| {
                format!(
                    ", which was busy for at least {} of that time",
                    percent(hop.min_busy_share)
                )
            });
            format!("it queued with at least {others} at {}{}", hop.port, busy.unwrap_or_default())
        });
        let behind = matters(self.behind_earlier_ns).then(|| {
            let time = Nanos::from(self.behind_earlier_ns);
            format!("it was behind earlier messages on its QP for {time}")
        });
        let backoff = self.backoffs_ns.first().map(|&at_ns| {
            let when = match self.message.start_ns {
                Some(start_ns) if start_ns == at_ns => "from the start".to_owned(),
                _ => format!("at {}", Timestamp::from(at_ns)),
            };
            format!("its sender was held to half its line rate or less {when}")
        });
        let drops = (self.drops.packets > 0)
            .then(|| format!("the fabric dropped {} between its hosts", self.drops));
        let trims = (self.trimmed_packets.packets > 0).then(|| {
            format!("switches trimmed {} from its source to its destination", self.trimmed_packets)
        });
        let reordering =
            self.reordering.filter(|it| matters(it.timeout_wait_ns) || it.resent_share() > SLIGHT);
        let reordering = reordering.map(|it| it.describe());
        let all = [reordering, paused, late_ack, shared, behind, backoff, drops, trims];
        all.into_iter().flatten().collect()
    }

    fn doubts(&self) -> Option<&'static str> {
        match (self.is_path_whole, self.is_path_certain) {
            (false, true) => Some(
                "Its packets could take many paths. Between the two ends, the table has the most \
                 congested port that they met at each tier, if they met any.",
            ),
            (false, false) => Some("Only the two ends of its path are known."),
            (true, false) => {
                Some("This is its path before the first fault or drop; it may have moved.")
            }
            (true, true) => None,
        }
    }

    fn table(&self) -> String {
        let mut table = table_of(["Its path", "Peak queue", "Paused", "Shared with"]);
        for hop in &self.hops {
            let Hop { port, peak_queue_bytes, paused_ns, other_connections, others_share, .. } =
                hop;
            let or_dash = |count: u64, text: String| if count > 0 { text } else { "-".to_owned() };
            let qps = counted(*other_connections, "QP");
            let others = match hop.are_others_complete {
                true => format!("{qps}, {}", percent(*others_share)),
                false => format!("{qps} or more"),
            };
            let cells = [
                port.to_string(),
                or_dash(*peak_queue_bytes, Bytes::from(*peak_queue_bytes).to_string()),
                or_dash(*paused_ns, Nanos::from(*paused_ns).to_string()),
                or_dash(*other_connections, others),
            ];
            table.add_row(cells.map(printable));
        }
        table.column_iter_mut().skip(1).for_each(|it| it.set_cell_alignment(CellAlignment::Right));
        table.to_string()
    }
}

impl Reordering {
    /// What happened to one message, as a clause that starts in lower case.
    pub(crate) fn describe(&self) -> String {
        let [resent, sent] = [self.resent_bytes, self.sent_bytes].map(Bytes::from);
        let resends = (self.resent_bytes > 0).then(|| {
            format!(
                "{resent} of the {sent} that its QP sent were resends although nothing was lost"
            )
        });
        let timeout = (self.timeout_wait_ns > 0).then(|| {
            let time = Nanos::from(self.timeout_wait_ns);
            format!("it waited {time} for the retransmission timeout")
        });
        format!(
            "flowlets on different paths arrived out of order, and go-back-N discards what comes \
             early, so {}",
            Vec::from_iter(resends.into_iter().chain(timeout)).join(", and ")
        )
    }
}

fn describe_pauses(hop: &Hop) -> String {
    let origin = hop.paused_from.filter(|&origin| origin != hop.port);
    let origin = match hop.is_deadlocked {
        true => Some(", mostly because of a deadlock".to_owned()),
        false => origin.map(|origin| format!(", mostly because of {origin}")),
    };
    let time = Nanos::from(hop.paused_ns);
    format!("{} was paused for {time}{}", hop.port, origin.unwrap_or_default())
}

fn percent(share: f64) -> String {
    format!("{:.0}%", 100.0 * share)
}
