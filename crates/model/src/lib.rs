//! The model of a lossless RDMA fabric: switches, NICs, congestion control and workloads.
//!
//! This crate says what each node does. It does not say where or when nodes are run, which is the job
//! of an engine. The same nodes can therefore run on threads, in processes, on several machines or
//! against the wall clock. `docs/model.md` describes what is simulated.
//!
//! # How a run uses the model
//!
//! An [`Experiment`] holds the validated input of one run. Its [`Fabric`] is the read-only part that
//! every node needs. From these an engine creates one [`Node`] for each switch and host.
//!
//! Unlike ns-3, there is no global event queue. Each node is a state machine with its own timers.
//! [`Node::advance`] takes the [arrivals](packet::Arrival) up to some simulated time, and appends to
//! an [`Outbox`] the frames that the node sends and the [records](record) that it makes. The engine
//! delivers each frame to its destination, where it is an arrival. No frame arrives sooner than
//! [`Fabric::lookahead`] after it was sent, so nodes can run that far apart from each other.
//!
//! This is a complete, if slow, engine. It sends one message between two hosts on a switch:
//!
//! ```
//! use fabric_model::ids::{MessageId, NodeId, Priority, TagId};
//! use fabric_model::record::Event;
//! use fabric_model::schemes::AnyScheme;
//! use fabric_model::topology::{Link, LinkProperties, Paths, Topology};
//! use fabric_model::units::{Bytes, Duration, Rate, Time};
//! use fabric_model::workload::{Flow, FlowList, Message, Traffic};
//! use fabric_model::{Experiment, Node, Outbox};
//!
//! let (rate, delay) = (Rate::from_gbps(100.0), Duration::from_micros(1));
//! let cable = LinkProperties::new(rate, delay);
//! let (src, dst, switch) = (NodeId(0), NodeId(1), NodeId(2));
//! let links = [src, dst].map(|host| Link { a: host, b: switch, cable });
//! let topology = Topology::new(&[false, false, true], &links);
//!
//! let bytes = Bytes(100_000);
//! let message = Message { id: MessageId(0), dst, bytes, priority: Priority::ROCE, tag: TagId(0) };
//! let flow = Flow { src, message, delay: Duration::ZERO, after: Default::default() };
//! let traffic = Traffic { flows: FlowList::from(vec![flow]).into(), ..Traffic::default() };
//! let scheme = AnyScheme::named("dcqcn").unwrap();
//! let experiment = Experiment::new(topology, Default::default(), scheme, traffic, 1)?;
//!
//! let fabric = &experiment.fabric;
//! let workloads = fabric.topology.nodes().zip(experiment.workloads());
//! let mut nodes: Vec<_> = workloads.map(|(id, load)| Node::new(fabric, id, load)).collect();
//! let mut out = Outbox::default();
//! let mut until = Time::ZERO;
//! while until.elapsed() < Duration::from_micros(20) {
//!     until = until + cable.delay;
//!     for node in &mut nodes {
//!         let mut due: Vec<_> =
//!             out.arrivals.extract_if(.., |it| it.node == node.id() && it.at < until).collect();
//!         due.sort_by_key(|it| (it.at, it.port));
//!         node.advance(fabric, due.into_iter(), until, &mut out);
//!     }
//! }
//!
//! // The message had the fabric to itself, so it took exactly the ideal time.
//! let ended = out.records.iter().find(|it| matches!(it.event, Event::Ended { .. })).unwrap();
//! let path = Paths::new(&fabric.topology).between(src, dst);
//! assert_eq!(ended.at.elapsed(), fabric.latency().ideal_completion_time(&path, bytes));
//! # Ok::<(), fabric_model::invalid::Invalid>(())
//! ```
//!
//! An engine that does not simulate packets needs no nodes. It drives each host's workload through a
//! [`WorkloadRunner`].
//!
//! # Determinism
//!
//! A run must give the same result however its nodes are divided among threads and machines. So this
//! crate opens no file or socket, reads no clock and has no shared mutable state. Each node has its
//! own random streams, and nothing calls the platform's maths library. All of a node's state can be
//! serialised, so a node can be checkpointed, or moved to another process.
//!
//! # Layers
//!
//! The modules are listed from the bottom up. Each may import only those that are named before it,
//! which `tests/layers.rs` checks against this list.
//!
//! 1. Basic types and helpers: [`units`], [`ids`], [`random`], [`invalid`] (errors in settings),
//!    `invariants`, `prefetch` and `timer_queue`.
//! 2. What crosses a link: `message`, [`verbs`] (messages with real bytes, from an application),
//!    [`telemetry`] and [`pint`] (INT), `control` (frames between neighbours), [`packet`],
//!    `packet_pool`, `descriptor` (what switches read of a packet) and [`inboxes`].
//! 3. What nodes report: [`tap`] (packet capture), [`fold`], [`tallied`] and [`record`].
//! 4. The parts of a run's description: [`topology`], [`settings`], `latency`, [`hardware`] (what is
//!    on sale), [`schemes`], [`ecn`], [`fault`], [`workload`], `path_lengths` and `round_trips`.
//! 5. The whole description, and what is derived from it: `fabric`, `credit_limits`, `buffer_layout`,
//!    `headroom_shortfall`, `compatibility` (checks across settings), `experiment`, `census`,
//!    `link_credit_sizes` and [`pause_bound`].
//! 6. What switches and NICs share: `tally`, `context`, `device` (their common trait), [`ecmp`], `port`
//!    (one end of a link, with PFC), `link_errors` and `ingress_filter`.
//! 7. The devices: `switch`, `runner` (a running workload), [`hand_over`] (the state that engines pass
//!    to each other), `nic`, and `host`, which joins a runner and a NIC.
//! 8. What an engine calls: `node`, and `validation` for whatever comes from another process.
//! 9. What measures one switch from outside: `switch_tester`.

mod buffer_layout;
mod census;
mod compatibility;
mod context;
mod control;
mod credit_limits;
mod descriptor;
mod device;
pub mod ecmp;
pub mod ecn;
mod experiment;
mod fabric;
pub mod fault;
pub mod fold;
pub mod hand_over;
pub mod hardware;
mod headroom_shortfall;
mod host;
pub mod ids;
pub mod inboxes;
mod ingress_filter;
pub mod invalid;
mod invariants;
mod latency;
mod link_credit_sizes;
mod link_errors;
mod message;
mod nic;
mod node;
#[cfg(test)]
mod node_tests;
pub mod packet;
mod packet_pool;
mod path_lengths;
pub mod pause_bound;
pub mod pint;
mod port;
mod prefetch;
pub mod random;
pub mod record;
mod round_trips;
mod runner;
pub mod schemes;
pub mod settings;
mod switch;
mod switch_tester;
pub mod tallied;
mod tally;
pub mod tap;
pub mod telemetry;
mod timer_queue;
pub mod topology;
pub mod units;
mod validation;
pub mod verbs;
pub mod workload;

pub use buffer_layout::SliceLayout;
pub use census::Census;
pub use context::Outbox;
pub use credit_limits::CreditLimit;
pub use device::ProgressCounters;
pub use experiment::Experiment;
pub use fabric::{Fabric, InForce, PortGroup, SlowestLink, describe_ecn};
pub use headroom_shortfall::{PortShortfalls, Shortfall};
pub use invariants::CheckDepth;
pub use latency::Latency;
pub use nic::Forecast;
pub use node::{ComingRun, Node};
pub use packet_pool::PacketPool;
pub use path_lengths::PathCache;
pub use prefetch::{
    prefetch, prefetch_at, prefetch_lines, prefetch_place, prefetch_start, prefetch_to_write,
};
pub use round_trips::UnloadedPaths;
pub use runner::WorkloadRunner;
pub use switch::SwitchScratch;
pub use switch_tester::SwitchTester;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/adding-a-scheme.md")]
struct AddingAScheme;
