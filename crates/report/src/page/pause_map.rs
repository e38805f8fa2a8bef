//! The map of where pauses began and how far they spread: its place on the page, and what
//! `web/pause-map.js` draws there.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use fabric_explain::{Branch, Episode, Explanation, PauseTrigger, PausedPort, Port};
use fabric_measure::phrases::{counted, percent};
use fabric_measure::timeline::{Timeline, rounded};
use fabric_measure::units::Bytes;
use fabric_records::{NodeName, PortName, Summary, Tier};
use fabric_verdict::{Comparison, Variant};
use itertools::Itertools;
use maud::html;
use serde::Serialize;

use super::plots::which_seed;
use super::section::Section;

/// A branch shows only so many of its nodes, which are the most paused.
const MAX_NODES_SHOWN: usize = 256;
/// The table under the tree has only so many ports.
const MAX_PORTS_LISTED: usize = 200;

/// One episode of pauses, as it is drawn.
#[derive(Serialize)]
pub struct PauseMap {
    /// What the list of episodes calls it.
    label: String,
    from_ns: u64,
    until_ns: u64,
    /// The name of the port, the host or the deadlock that the pauses began at.
    origin: String,
    /// Sentences on what went wrong there.
    causes: Vec<String>,
    /// The switches of a deadlock, each waiting for the next.
    cycle: Vec<NodeName>,
    /// A phrase for each kind of traffic that was held up although it had no part in the episode.
    victims: Vec<String>,
    /// Sentences on what is not known, or not over.
    remarks: Vec<String>,
    branches: Vec<DrawnBranch>,
    /// The most paused first.
    ports: Vec<ListedPort>,
}

/// A port's node, its name or number, its peer, its hops from the origin, when it was first paused, and for
/// how long in all.
#[derive(Serialize)]
struct ListedPort(NodeName, PortName, NodeName, u16, u64, u64);

#[derive(Serialize)]
struct DrawnBranch {
    parent: Option<usize>,
    /// Such as "8 spines".
    title: String,
    are_victims: bool,
    /// The fewest and the most hops from the origin.
    hops: [u16; 2],
    port_count: usize,
    /// In order of node number.
    nodes: Vec<DrawnNode>,
    /// How many more nodes there are.
    hidden_count: usize,
    paused_over_time: Vec<f32>,
}

/// A node's name, how many of its ports are in the branch, when the first of them was paused, and for
/// the most paused of them its name or number, its peer and its time paused. There are thousands, so they are
/// written without the names of these fields.
#[derive(Serialize)]
struct DrawnNode(NodeName, usize, u64, PortName, NodeName, u64);

/// The run that the page shows over time, with its explanation.
fn featured(variant: &Variant) -> Option<(&Summary, &Timeline, &Explanation)> {
    let (run, timeline) = variant.featured()?;
    let seed = variant.seeds.iter().find(|it| it.summary.seed == run.seed)?;
    Some((run, timeline, seed.explanation.as_ref()?))
}

impl PauseMap {
    /// Returns a map for each episode that the page reports, in the same order.
    pub fn all_of(variant: &Variant) -> Vec<Self> {
        let Some((_, timeline, why)) = featured(variant) else { return Vec::new() };
        why.episodes.iter().map(|episode| Self::of(episode, why, timeline)).collect()
    }

    fn of(episode: &Episode, why: &Explanation, timeline: &Timeline) -> Self {
        let Port { node_name, name, peer_name, .. } = episode.origin;
        let full_port = format!("{node_name} {name} → {peer_name}");
        let of_peer = |kind: &str, what: &str| {
            (format!("{kind} {peer_name}"), format!("{peer_name} {what}."))
        };
        let (origin, cause) = match episode.cause {
            PauseTrigger::Overload => {
                (full_port, "More traffic came for this port than its link can carry.".to_owned())
            }
            PauseTrigger::Deadlock => (
                format!("deadlock at {node_name}"),
                "Each switch in the cycle is paused by the next, so none of them can send."
                    .to_owned(),
            ),
            PauseTrigger::Storm => of_peer("pause storm from", "sent pause frames without end"),
            PauseTrigger::Freeze => of_peer("freeze of", "froze, and stopped taking packets in"),
            PauseTrigger::SlowReceiver => {
                of_peer("slow receiver", "takes data in more slowly than its link brings it")
            }
            PauseTrigger::Host => of_peer("pauses from", "paused its link"),
        };
        let queue = (episode.peak_queue_bytes > 0).then(|| {
            let queue = Bytes::from(episode.peak_queue_bytes);
            match episode.cause {
                PauseTrigger::Overload => format!("Its queue reached {queue}."),
                _ => format!("The queue of {} reached {queue}.", episode.origin),
            }
        });
        let fault = episode.time_after_fault().map(|after| format!("It began {after}."));
        let causes =
            [Some(cause), episode.lack_of_ecn(), fault, Some(episode.culprits_sentence()), queue];
        let remarks = [
            episode.is_unended.then_some("It still held when the run stopped."),
            (!episode.are_paths_certain).then_some(Episode::DOUBT),
        ];
        let cycle = match episode.cause {
            _ if !episode.cycle.is_empty() => episode.cycle.iter().map(|it| it.node_name).collect(),
            PauseTrigger::Deadlock if episode.is_unended => timeline.last_cycle.clone(),
            _ => Vec::new(),
        };
        let ports = episode.ports.iter().sorted_by_key(|it| Reverse(it.paused_ns));
        let listed = |&PausedPort { port, hops, from_ns, paused_ns }: &PausedPort| {
            ListedPort(port.node_name, port.name, port.peer_name, hops, from_ns, paused_ns)
        };
        let share = percent(episode.paused_ns as f64 / why.paused_ns.max(1) as f64);
        Self {
            label: format!("{origin}, {}: {share} of all time paused", episode.when()),
            from_ns: episode.from_ns,
            until_ns: episode.until_ns,
            origin,
            causes: causes.into_iter().flatten().collect(),
            cycle,
            victims: episode.victims.iter().map(ToString::to_string).collect(),
            remarks: remarks.into_iter().flatten().map(str::to_owned).collect(),
            branches: episode.branches.iter().map(DrawnBranch::of).collect(),
            ports: ports.take(MAX_PORTS_LISTED).map(listed).collect(),
        }
    }
}

impl DrawnBranch {
    fn of(branch: &Branch) -> Self {
        let mut by_node = BTreeMap::<u32, Vec<&PausedPort>>::new();
        for paused in &branch.ports {
            by_node.entry(paused.port.node).or_default().push(paused);
        }
        let node = |(id, ports): (&u32, &Vec<&PausedPort>)| {
            let first_ns = ports.iter().map(|it| it.from_ns).min()?;
            let PausedPort { port, paused_ns, .. } = ports.iter().max_by_key(|it| it.paused_ns)?;
            let node = DrawnNode(
                port.node_name,
                ports.len(),
                first_ns,
                port.name,
                port.peer_name,
                *paused_ns,
            );
            Some((*id, node))
        };
        let shown = by_node.iter().filter_map(node).sorted_by_key(|(_, node)| Reverse(node.5));
        let shown = shown.take(MAX_NODES_SHOWN).sorted_by_key(|&(id, _)| id);
        let hops = || branch.ports.iter().map(|it| it.hops);
        let count = by_node.len() as u64;
        let title = match branch.tier {
            Tier::Host if branch.are_victims => counted(count, "victim host"),
            Tier::Leaf if count > 1 => format!("{count} leaves"),
            Tier::Core if count > 1 => format!("{count} core switches"),
            Tier::Core => "1 core switch".to_owned(),
            tier => counted(count, tier.title()),
        };
        Self {
            parent: branch.parent,
            title,
            are_victims: branch.are_victims,
            hops: [hops().min(), hops().max()].map(Option::unwrap_or_default),
            port_count: branch.ports.len(),
            nodes: shown.map(|(_, node)| node).collect(),
            hidden_count: by_node.len().saturating_sub(MAX_NODES_SHOWN),
            paused_over_time: branch
                .paused_over_time
                .iter()
                .map(|&it| rounded(it.into()))
                .collect(),
        }
    }
}

/// The episode to open on is a deadlock if there is one, and otherwise has the most time paused.
fn severity(episode: &Episode) -> (bool, u64) {
    (episode.cause == PauseTrigger::Deadlock, episode.paused_ns)
}

/// Returns the position of a scheme's worst episode among its [`PauseMap`]s.
pub fn worst_episode(variant: &Variant) -> Option<usize> {
    let episodes = featured(variant)?.2.episodes.iter();
    episodes.position_min_by_key(|episode| Reverse(severity(episode)))
}

pub fn section(comparison: &Comparison) -> Option<Section> {
    let schemes = || {
        let variants = comparison.variants.iter().enumerate();
        variants.filter_map(|(place, variant)| Some((place, featured(variant)?)))
    };
    let (worst, (run, timeline, _)) = schemes().min_by_key(|(_, (run, _, why))| {
        Reverse((why.episodes.iter().map(severity).max(), run.pause.total_ns))
    })?;
    let content = html! {
        @if run.pause.total_ns == 0 && !timeline.has_incidents() {
            p { "No port was paused under any scheme." (which_seed(comparison)) }
        } @else {
            div.controls {
                label {
                    "Scheme "
                    select #mapped-scheme {
                        @for (place, (run, ..)) in schemes() {
                            option value=(place) selected[place == worst] { (run.scheme) }
                        }
                    }
                }
                label #episodes { "Episode " select #mapped-episode {} }
            }
            p #no-episode hidden {}
            div #episode {
                div.controls {
                    button #play { "Replay the spread" }
                    input #spread type="range" min="0" aria-label="How far the pauses have spread";
                    output #now {}
                }
                figure #pause-map {}
                p.caption {
                    "An episode is all the pauses that began at one place. PFC pause frames travel \
                    from that origin towards the senders, as the arrows show: each box holds the nodes \
                    whose ports the box above it paused. Point at a node for its most paused port. \
                    A victim is traffic that met these pauses although it was not bound for the origin."
                    (which_seed(comparison))
                }
                figure { h3 { "Ports paused during this episode" } div.plot #episode-ports {} }
            }
            figure #all-pauses {
                h3 { "Ports paused during the whole run" }
                div.plot #paused-ports {}
                ul #incidents {}
            }
        }
    };
    Some(Section {
        link: "Pauses",
        heading: "Where pauses began, and how far they spread",
        content,
    })
}
