//! How the machines of a fabric agree on its id, before any node opens its folder.
//!
//! Machines are started apart, and two fabrics may have the same options and token. So the id is
//! random, as it is on a single machine. A machine that has none asks the others, and takes the first
//! that it is told. Only the first machine may choose one, and only when every other has just said
//! that it has none either. A machine never changes its id, so it cannot join two fabrics together.
//!
//! A new fabric cannot get past its start without all its machines. So a machine that is told that the
//! fabric is under way replaces another, which may only be cut off. So does a machine that is told an id
//! which was chosen without it. Only the machines that took part in drawing the id know that the fabric is new.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration as WallTime, Instant};

use anyhow::Result;
use fabric_model::ids::NodeId;

use super::acceptor::Acceptor;
use super::credentials::{Greeting, Key};
use super::wire::{Message, Socket, protocol_error};
use crate::folder::Folder;
use crate::plan::{Arrival, Identity, Plan};

const POLL_INTERVAL: WallTime = WallTime::from_millis(20);
const REDIAL_AFTER: WallTime = WallTime::from_millis(200);

/// The calls to one other machine.
struct Machine {
    /// Its nodes are called in turn, since any of them may be down.
    nodes: Vec<NodeId>,
    dial_at: WallTime,
    calls: Vec<Call>,
    /// Its latest answer, and when that was asked for.
    answer: Option<(Identity, WallTime)>,
}

struct Call {
    socket: Socket,
    /// It is taken when the other node has proved itself.
    greeting: Option<Greeting>,
    dialled_at: WallTime,
}

/// Waits until the `plan` has an id that is agreed, or until `should_stop` is set.
pub(super) fn agree_on_id(
    folder: &Folder,
    plan: &mut Plan,
    node: NodeId,
    should_stop: &AtomicBool,
) -> Result<()> {
    if plan.is_id_agreed {
        return Ok(());
    }
    let (key, started_at, layout) = (Key::for_founding(plan), Instant::now(), &plan.layout);
    let mut acceptor = Acceptor::open(folder, plan, node)?;
    let homes = BTreeSet::from_iter(layout.homes.iter().copied());
    let may_choose = homes.first() == Some(&layout.this_machine);
    let is_chooser = |id: &NodeId| Some(&layout.homes[id.index()]) == homes.first();
    acceptor.choosers = plan.fabric.topology.nodes().filter(is_chooser).collect();
    let others = homes.into_iter().filter(|&home| home != layout.this_machine);
    let mut machines = Vec::from_iter(others.map(|home| Machine::new(plan, home, node)));
    while !should_stop.load(Ordering::Relaxed) && !plan.take_agreed_id(folder) {
        let (now, silence) = (started_at.elapsed(), plan.timing.silence);
        acceptor.drop_overdue(now);
        acceptor.serve(&mut [0; 1024], now);
        machines.iter_mut().for_each(|machine| machine.ask(plan, key, node, now));
        if let Some((id, arrival)) = agreed_id(&machines) {
            if arrival == Arrival::Replacement || may_choose || !folder.was_asked_for_id() {
                return plan.agree_on_id(folder, id, Arrival::Replacement);
            }
            // Only the first machine can say whether it has chosen that id, or is a replacement too.
            if let Some((id, arrival)) = machines[0].agreed_id() {
                return plan.agree_on_id(folder, id, arrival);
            }
        }
        let answers = machines.iter().filter_map(|machine| machine.answer);
        let recent = answers.filter(|&(_, asked_at)| now < asked_at + silence);
        let answers = Vec::from_iter(recent.map(|(identity, _)| identity));
        if may_choose && answers.len() == machines.len() {
            let id = commonest_in_folders(answers.into_iter().chain([plan.identity()]));
            return match id {
                Some(id) => plan.agree_on_id(folder, id, Arrival::Successor),
                None => plan.agree_on_id(folder, plan.random_id(), Arrival::Founder),
            };
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Asks for the id, for as long as `patience`, on behalf of a machine that has no nodes and whose
/// folder only clients use. On any other machine it does nothing, since the nodes ask.
pub fn learn_id(folder: &Folder, build: &str, patience: WallTime) -> Result<()> {
    let mut plan = Plan::read(folder, build)?;
    if plan.local_nodes().next().is_some() {
        return Ok(());
    }
    // It must not be taken for a node of the first machine.
    let (key, started_at, caller) = (Key::for_founding(&plan), Instant::now(), NodeId(u32::MAX));
    let homes = BTreeSet::from_iter(plan.layout.homes.iter().copied());
    let mut machines = Vec::from_iter(homes.iter().map(|&home| Machine::new(&plan, home, caller)));
    while !plan.is_id_agreed && started_at.elapsed() < patience {
        let now = started_at.elapsed();
        machines.iter_mut().for_each(|machine| machine.ask(&plan, key, caller, now));
        if let Some((id, arrival)) = agreed_id(&machines) {
            return plan.agree_on_id(folder, id, arrival);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// How long a new fabric's other machines may take to learn its id, although this machine's clocks
/// are running. That is no time, unless the fabric has networks that do not wait for each other.
pub(super) fn time_to_join(plan: &Plan) -> WallTime {
    let topology = &plan.fabric.topology;
    let mut hosts = topology.hosts();
    let is_whole = hosts.next().is_none_or(|first| hosts.all(|it| topology.connects(first, it)));
    if is_whole { WallTime::ZERO } else { plan.timing.silence }
}

/// The id that a machine has said is agreed, and what that makes of this one. One that says that the fabric is
/// under way is believed first.
fn agreed_id(machines: &[Machine]) -> Option<(u128, Arrival)> {
    machines.iter().filter_map(Machine::agreed_id).min_by_key(|&(_, it)| it != Arrival::Replacement)
}

/// The id that most machines have found in their nodes' folders. With it, a fabric carries on
/// although every machine has kept nothing but those folders.
fn commonest_in_folders(identities: impl Iterator<Item = Identity>) -> Option<u128> {
    let mut counts = BTreeMap::<u128, usize>::new();
    for identity in identities {
        if let Identity::InFolders(id) = identity {
            *counts.entry(id).or_default() += 1;
        }
    }
    counts.into_iter().max_by_key(|&(_, count)| count).map(|(id, _)| id)
}

impl Machine {
    fn new(plan: &Plan, home: usize, caller: NodeId) -> Self {
        let nodes = plan.fabric.topology.nodes();
        let mut nodes = Vec::from_iter(nodes.filter(|id| plan.layout.homes[id.index()] == home));
        // Callers that start together would otherwise all call the same node.
        let first = caller.index() % nodes.len();
        nodes.rotate_left(first);
        Self { nodes, dial_at: WallTime::ZERO, calls: Vec::new(), answer: None }
    }

    fn agreed_id(&self) -> Option<(u128, Arrival)> {
        match self.answer?.0 {
            Identity::Drawn(id) => Some((id, Arrival::Founder)),
            Identity::Agreed(id) => Some((id, Arrival::Successor)),
            Identity::UnderWay(id) => Some((id, Arrival::Replacement)),
            Identity::Unknown | Identity::InFolders(_) => None,
        }
    }

    /// Makes a call if one is due, and takes in the answers. It never blocks.
    fn ask(&mut self, plan: &Plan, key: Key, caller: NodeId, now: WallTime) {
        if now >= self.dial_at {
            self.dial_at = now + REDIAL_AFTER;
            let node = self.nodes[0];
            self.nodes.rotate_left(1);
            if let Ok((socket, greeting)) =
                key.dial([caller, node], plan.layout.link_address(node), now)
            {
                self.calls.push(Call { socket, greeting: Some(greeting), dialled_at: now });
            }
        }
        self.calls.retain_mut(|call| match call.answer(now) {
            Ok(Some(identity)) => {
                // One node may not yet have noticed the id that another of its machine has agreed on.
                if matches!(identity, Identity::UnderWay(_))
                    || !matches!(
                        self.answer,
                        Some((Identity::Drawn(_) | Identity::Agreed(_) | Identity::UnderWay(_), _))
                    )
                {
                    self.answer = Some((identity, call.dialled_at));
                }
                false
            }
            Ok(None) => now < call.dialled_at + plan.timing.silence,
            Err(_) => false,
        });
    }
}

impl Call {
    fn answer(&mut self, now: WallTime) -> io::Result<Option<Identity>> {
        self.socket.flush()?;
        self.socket.fill(&mut [0; 1024], now)?;
        let Some(message) = self.socket.take()? else { return Ok(None) };
        match (self.greeting.take(), message) {
            (Some(greeting), challenge) => {
                let proof = greeting.answer(&mut self.socket, challenge)?;
                self.socket.put(&Message::AskIdentity { proof });
                self.socket.flush().map(|()| None)
            }
            (None, Message::Identity(identity)) => Ok(Some(identity)),
            (None, _) => Err(protocol_error("it is no node of such a fabric")),
        }
    }
}
