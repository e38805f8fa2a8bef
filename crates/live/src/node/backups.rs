//! Connects NICs with the nodes that keep copies of their journals.
//!
//! These connections are not cables of the fabric. They go straight from process to process, so
//! replication takes none of the modelled bandwidth and is not held up by pauses. They use the same
//! port, the same proof of the token and the same TLS as neighbours do.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration as WallTime, Instant};

use fabric_messaging::{BackupStore, Dialer};
use fabric_model::ids::NodeId;
use fabric_tls::Stream;
use rustix::event::{Timespec, poll};

use super::acceptor::patience_with;
use super::credentials::Key;
use super::wire::{Message, Socket, protocol_error};
use crate::plan::Plan;

/// This node's service as a backup for other hosts.
pub(super) struct Backups<'a> {
    plan: &'a Plan,
    node: NodeId,
    store: BackupStore,
    has_complained: bool,
}

impl<'a> Backups<'a> {
    pub fn new(dir: &Path, plan: &'a Plan, node: NodeId) -> Self {
        Self { plan, node, store: BackupStore::new(dir, plan.id), has_complained: false }
    }

    /// Whether this node is a backup of any host.
    pub fn has_any_primary(&self) -> bool {
        self.plan
            .fabric
            .topology
            .hosts()
            .any(|host| self.plan.backups_of(host).contains(&self.node))
    }

    /// Serves a caller that has proved that it knows the token, if it is a host. Before an upgrade, this node may
    /// have been the backup of any.
    pub fn serve(&mut self, host: NodeId, stream: Stream) {
        let is_node = host.index() < self.plan.fabric.topology.node_count();
        if !is_node || !self.plan.fabric.topology.is_host(host) {
            return;
        }
        // The host has other backups, so a switch that cannot keep a copy goes on forwarding.
        if let Err(error) = self.store.serve(host.0, stream)
            && !std::mem::replace(&mut self.has_complained, true)
        {
            crate::log(format_args!("As a backup of host {host}: {error}."));
        }
    }
}

/// Makes the function with which `host` connects to these `backups`.
pub(super) fn dialer(plan: &Plan, host: NodeId, backups: &[NodeId], key: Key) -> Dialer {
    let patience = plan.timing.silence;
    let addresses: Vec<_> = backups.iter().map(|&id| (id, plan.layout.link_address(id))).collect();
    Arc::new(move |id| {
        let found = addresses.iter().find(|(backup, _)| backup.0 == id);
        let &(backup, address) = found.ok_or(io::ErrorKind::NotFound)?;
        dial(key, [host, backup], address, patience)
    })
}

fn dial(key: Key, ends: [NodeId; 2], address: SocketAddr, silence: WallTime) -> io::Result<Stream> {
    let dialled_at = Instant::now();
    let (mut socket, greeting) = key.dial(ends, address, WallTime::ZERO)?;
    let challenge = await_answer(&mut socket, dialled_at, silence)?;
    let proof = greeting.answer(&mut socket, challenge)?;
    socket.put(&Message::Replicate { proof });
    match await_answer(&mut socket, dialled_at, silence)? {
        Message::Replicate { .. } => Ok(socket.into_stream()),
        _ => Err(protocol_error("it is no backup")),
    }
}

/// Sends the message of the handshake that is queued, and waits for the answer.
fn await_answer(
    socket: &mut Socket,
    dialled_at: Instant,
    silence: WallTime,
) -> io::Result<Message> {
    loop {
        let patience = patience_with(socket, silence);
        let left = patience.checked_sub(dialled_at.elapsed()).ok_or(io::ErrorKind::TimedOut)?;
        poll(&mut [socket.interest()], Some(&Timespec::try_from(left).map_err(io::Error::other)?))?;
        socket.flush()?;
        socket.fill(&mut [0; 1024], WallTime::ZERO)?;
        if let Some(answer) = socket.take()? {
            return Ok(answer);
        }
    }
}
