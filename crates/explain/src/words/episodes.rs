//! Episodes of pauses in plain words, for the terminal and the page.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fmt::{self, Display, Formatter};

use fabric_measure::phrases::{counted, fault_sentence, listed, percent};
use fabric_measure::text::bullets;
use fabric_measure::units::{Bytes, Nanos, Slowdown, Timestamp};
use fabric_measure::{Unit, show};
use fabric_records::{FaultKind, FaultRow, NodeNames, Tier};

use crate::{
    ContributingTraffic, Episode, Explanation, FaultEffects, InactivityReason, PauseTrigger, Port,
    Victim,
};

/// Only so many faults are described, which are the longest.
const MAX_FAULTS_DESCRIBED: usize = 8;

impl Display for Port {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { node_name, name, peer_name, .. } = self;
        write!(out, "{node_name} {name} (to {peer_name})")
    }
}

impl Display for InactivityReason {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::ShortMessages => {
                "The scheme had next to no chance to act: at line rate, every message is sent in \
                 under one round trip, before any feedback can return."
            }
            Self::NoMarks => {
                "The scheme never acted on ECN: no packet was marked, and no sender backed off."
            }
            Self::NoBackoff => {
                "The scheme never acted, or only gently: no sender was ever held to half its line \
                 rate."
            }
        })
    }
}

impl Explanation {
    /// How much pausing there was, in a sentence.
    pub fn overview(&self) -> String {
        if self.paused_ns == 0 {
            return "No port was paused.".to_owned();
        }
        let untraced = (self.untraced_ns > 0).then(|| {
            let share = percent(self.untraced_ns as f64 / self.paused_ns as f64);
            format!("; {share} of the time paused could not be traced to a queue")
        });
        let episodes = counted(self.episode_count, "episode");
        format!("Ports were paused in {episodes}{}.", untraced.unwrap_or_default())
    }

    /// All of it for a terminal, with no final newline.
    pub fn text(&self, heading: &str) -> String {
        let overview = [self.overview()].into_iter().chain(self.inaction.map(|it| it.to_string()));
        let overview = overview.chain(self.headroom_overflow.clone());
        let mut parts = Vec::from_iter(bullets(heading, &Vec::from_iter(overview)));
        let faults = self.faults.as_ref().map(FaultEffects::sentences);
        parts.extend(bullets("Faults", &faults.unwrap_or_default()));
        for (number, episode) in (1..).zip(&self.episodes) {
            let share = episode.paused_ns as f64 / self.paused_ns.max(1) as f64;
            let (when, share) = (episode.when(), show(Unit::Share, share));
            let heading = format!("Episode {number}, {when}: {share} of all time paused");
            parts.extend(bullets(&heading, &episode.sentences()));
        }
        let slowest = self
            .slowest
            .iter()
            .map(|(&traffic_kind, message_trace)| message_trace.brief(traffic_kind));
        parts.extend(bullets("The slowest messages (see --message ID)", &Vec::from_iter(slowest)));
        parts.join("\n\n")
    }
}

impl FaultEffects {
    /// What failed, what was lost, and what waited for that.
    pub fn sentences(&self) -> Vec<String> {
        let mut faults = Vec::from_iter(&self.faults);
        faults.sort_by_key(|it| {
            Reverse(it.until_ns.map_or(u64::MAX, |end| end.saturating_sub(it.from_ns)))
        });
        let others = faults.len().saturating_sub(MAX_FAULTS_DESCRIBED) as u64;
        faults.truncate(MAX_FAULTS_DESCRIBED);
        faults.sort_by_key(|fault| fault.from_ns);
        let mut sentences = Vec::from_iter(faults.iter().map(|it| fault_sentence(it, &self.names)));
        if others > 0 {
            sentences.push(format!("The table `faults` has {}.", counted(others, "more fault")));
        }
        if self.lost_packets.packets > 0 {
            let packets = self.lost_packets;
            let timeout = self.timeout_ns.map(|timeout_ns| {
                let of_nccl = self.nccl_timeout_ns.map_or(String::new(), |timeout_ns| {
                    format!("{} for NCCL's QPs, and otherwise ", Nanos::from(timeout_ns))
                });
                format!(" The retransmission timeout is {of_nccl}{}.", Nanos::from(timeout_ns))
            });
            sentences.push(format!(
                "Failed links and nodes lost {packets}.{}",
                timeout.unwrap_or_default()
            ));
        }
        sentences.extend(self.clear_to_send_wait.map(|wait| {
            format!(
                "Message {} from {} to {} waited {} for its clear-to-send, and packets \
                 to its sender were lost meanwhile.",
                wait.message,
                self.names.of(wait.src),
                self.names.of(wait.dst),
                Nanos::from(wait.wait_ns)
            )
        }));
        if self.undelivered > 0 {
            sentences
                .push(format!("The run did not deliver {}.", counted(self.undelivered, "message")));
        }
        sentences
    }
}

impl Display for Victim {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { tag, messages, slowdown } = self;
        let Some((messages, slowdown)) = messages.zip(*slowdown) else {
            return write!(
                out,
                "{} traffic (the condensed run does not show by how much)",
                name_tag(tag)
            );
        };
        let messages = counted(messages, &format!("{} message", name_tag(tag)));
        match slowdown.0.is_finite() {
            true => write!(out, "{messages} (median FCT slowdown {})", Slowdown(slowdown.0)),
            false => write!(out, "{messages} (most never delivered)"),
        }
    }
}

impl Episode {
    /// What is said of an episode whose paths are not certain.
    pub const DOUBT: &str = "Paths are not certain here, because of a fault, a drop or random \
                                    load balancing, so this rests partly on which queues were deepest.";

    /// "from 3 µs to 5.4 ms".
    pub fn when(&self) -> String {
        format!("from {} to {}", Timestamp::from(self.from_ns), Timestamp::from(self.until_ns))
    }

    /// Where it began and why, the traffic, how far it spread, and whom it hurt.
    pub fn sentences(&self) -> Vec<String> {
        let sentences = [
            Some(format!("It began at {}.", self.beginning())),
            self.lack_of_ecn(),
            Some(self.traffic()),
            Some(self.spread()),
            self.deadlock(),
            self.is_unended.then(|| "It still held when the run stopped.".to_owned()),
            Some(self.harm()),
            (!self.are_paths_certain).then(|| Self::DOUBT.to_owned()),
        ];
        sentences.into_iter().flatten().collect()
    }

    /// Says that the origin's switch does not mark, if that is so.
    pub fn lack_of_ecn(&self) -> Option<String> {
        let (key, switch) = (self.ecn_off_by.as_ref()?, self.origin.node_name);
        Some(format!(
            "ECN is off on {switch} (`{key}`), so its queues never tell senders to slow down."
        ))
    }

    /// The same in one sentence, without its beginning: "began at ...".
    pub fn brief(&self) -> String {
        let culprit = self.culprits.first().filter(|_| self.cause == PauseTrigger::Overload);
        let culprit = culprit.map(|it| format!(" (chiefly {})", describe_culprit(it, &self.names)));
        let ports = counted(self.ports.len() as u64, "port");
        let ecn = if self.ecn_off_by.is_some() { " and has ECN off" } else { "" };
        let ecn = if self.cause == PauseTrigger::Overload { ecn } else { "" };
        format!(
            "began at {}{}{ecn}, and paused {ports}",
            self.beginning(),
            culprit.unwrap_or_default()
        )
    }

    fn beginning(&self) -> String {
        let peer = self.origin.peer_name;
        let why = match self.cause {
            PauseTrigger::Overload => "which was given more than it can carry".to_owned(),
            PauseTrigger::Deadlock => {
                "in a deadlock of paused ports that waited for each other".to_owned()
            }
            PauseTrigger::Storm => format!("where {peer} sent a storm of pause frames"),
            PauseTrigger::Freeze => format!("where {peer} had frozen"),
            PauseTrigger::SlowReceiver => format!("where {peer} is a slow receiver"),
            PauseTrigger::Host => format!("which {peer} paused"),
        };
        let after = self.time_after_fault().map(|after| format!(", {after}"));
        format!("{}, {why}{}", self.origin, after.unwrap_or_default())
    }

    /// "3 µs after leaf-0 was cut off from spine-1", if a fault came first.
    pub fn time_after_fault(&self) -> Option<String> {
        self.after_fault.as_ref().map(|fault| {
            let since = Nanos::from(self.from_ns.saturating_sub(fault.from_ns));
            format!("{since} after {}", describe_fault(fault, &self.names))
        })
    }

    /// Whose traffic it was, in a sentence.
    pub fn culprits_sentence(&self) -> String {
        match listed(self.culprits.iter().map(|it| describe_culprit(it, &self.names))) {
            Some(culprits)
                if self.cause == PauseTrigger::Deadlock && self.after_fault.is_some() =>
            {
                format!("The traffic that had lost its path was {culprits}.")
            }
            Some(culprits) => format!("The traffic for it was {culprits}."),
            None => "No message is known to have had its path through it.".to_owned(),
        }
    }

    fn traffic(&self) -> String {
        let queue = Bytes::from(self.peak_queue_bytes);
        let queue = (queue.0 > 0.0).then(|| format!("Its queue reached {queue}. "));
        let traffic = self.culprits_sentence();
        let backoffs = (self.connections_at_start > 0).then(|| {
            let sending = counted(self.connections_at_start, "QP");
            format!(
                " At the first pause, {} of {sending} had backed off.",
                self.backed_off_at_start
            )
        });
        format!("{}{traffic}{}", queue.unwrap_or_default(), backoffs.unwrap_or_default())
    }

    fn spread(&self) -> String {
        let hops = self.ports.iter().map(|paused| paused.hops).max().unwrap_or(0);
        let of_tier = |(tier, count): (Tier, u64)| counted(count, &format!("{tier} port"));
        // The sum over ports can be far longer than the run, and would look like a mistake.
        let ports: u64 = self.ports_by_tier().into_values().sum();
        format!(
            "It spread {} upstream and paused {}, for {}{}.",
            counted(hops.into(), "hop"),
            listed(self.ports_by_tier().into_iter().map(of_tier)).unwrap_or_default(),
            Nanos(self.paused_ns as f64 / ports.max(1) as f64),
            if ports > 1 { " each on average" } else { "" },
        )
    }

    fn deadlock(&self) -> Option<String> {
        let ports = listed(&self.cycle)?;
        Some(format!("The first cycle that a watchdog found was {ports}."))
    }

    fn harm(&self) -> String {
        let worst = self
            .worst_victims
            .iter()
            .map(|it| format!("{} to {} ({})", it.src, it.dst, show(Unit::Times, it.slowdown.0)));
        let Some(victims) = listed(&self.victims) else {
            return "No other traffic is known to have met these pauses.".to_owned();
        };
        let worst = listed(worst).map(|it| format!(" The worst slowdowns were from {it}."));
        format!(
            "It held up traffic that had no part in it: {victims}.{}",
            worst.unwrap_or_default()
        )
    }
}

fn describe_culprit(
    ContributingTraffic { tag, senders, receivers, bytes }: &ContributingTraffic,
    names: &NodeNames,
) -> String {
    let hosts = |hosts: &BTreeSet<u32>| match hosts.first().filter(|_| hosts.len() == 1) {
        Some(&only) => names.of(only).to_string(),
        None => counted(hosts.len() as u64, "host"),
    };
    let (bytes, tag) = (Bytes::from(*bytes), name_tag(tag));
    format!("{bytes} of {tag} messages from {} to {}", hosts(senders), hosts(receivers))
}

fn describe_fault(FaultRow { kind, a, b, port, .. }: &FaultRow, names: &NodeNames) -> String {
    let (a, b) = (names.of(*a), b.map(|b| names.of(b)));
    match (kind, b) {
        (FaultKind::LinkDown, Some(b)) if port.is_some() => {
            format!("a link from {a} to {b} was cut")
        }
        (FaultKind::LinkDown, Some(b)) => format!("{a} was cut off from {b}"),
        _ => format!("a fault ({kind}) struck {a}"),
    }
}

pub(super) fn name_tag(tag: &str) -> String {
    if tag.is_empty() { "untagged".to_owned() } else { format!("`{tag}`") }
}
