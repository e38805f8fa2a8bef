//! A harness that runs one node, while the test acts as its neighbours.
//!
//! Three switches form a triangle. [`SWITCH`] has hosts 0 and 1, and the other two have hosts 2 and
//! 3, so its port `n` leads to host `n`. Times are in microseconds: a packet takes 1 to send, a
//! link's delay is 2, and the watchdog's bound is 1,000. An XOFF takes effect at once, and holds
//! until an XON.

use std::sync::Arc;

use crate::control::{Control, Lsa, PfcProbe};
use crate::fault::FaultEvent;
use crate::ids::{MessageId, NodeId, PortId, Priority, PrioritySet, QpId, TagId};
use crate::packet::{Arrival, Frame, Kind, Packet, PfcFrame};
use crate::record::{DropCause, Event, Incident};
use crate::schemes::AnyScheme;
use crate::settings::Settings;
use crate::topology::{DirectedLink, Link, LinkProperties, Topology};
use crate::units::{Bytes, Duration, Rate, Time};
use crate::workload::{Flow, Message, Traffic};
use crate::{CheckDepth, Experiment, Fabric, Node, Outbox};

pub const SWITCH: NodeId = NodeId(4);
pub const PAYLOAD: Bytes = Bytes(918);
/// The size of a full packet in a buffer.
pub const FRAME: Bytes = Bytes(980);
/// The size of a full packet on the wire, and in a QP's stream.
pub const SPAN: Bytes = Bytes(1000);
const CABLE: LinkProperties = LinkProperties::new(Rate::from_gbps(8.0), Duration::from_micros(2));

pub struct NodeHarness {
    pub fabric: Fabric,
    pub node: Node,
    pub out: Outbox,
    traffic: Traffic,
    now: Time,
}

impl NodeHarness {
    pub fn switch(adjust: impl FnOnce(&mut Settings)) -> Self {
        Self::new(SWITCH, Traffic::default(), adjust)
    }

    /// Runs host 0, which has `messages` for host 1. Each is a start time and a number of packets.
    pub fn host(messages: &[(u64, u64)], adjust: impl FnOnce(&mut Settings)) -> Self {
        let flows = (0..).zip(messages).map(|(id, &(start, packets))| Flow {
            src: NodeId(0),
            message: Message {
                id: MessageId(id),
                dst: NodeId(1),
                bytes: PAYLOAD * packets,
                priority: Priority::ROCE,
                tag: TagId(0),
            },
            delay: Duration::from_micros(start),
            after: Default::default(),
        });
        let flows = Arc::new(Vec::from_iter(flows).into());
        Self::new(NodeId(0), Traffic { flows, ..Traffic::default() }, adjust)
    }

    fn new(id: NodeId, traffic: Traffic, adjust: impl FnOnce(&mut Settings)) -> Self {
        let ends = [(0, 4), (1, 4), (4, 5), (4, 6), (5, 6), (2, 5), (3, 6)];
        let links = ends.map(|(a, b)| Link { a: NodeId(a), b: NodeId(b), cable: CABLE });
        let topology = Topology::new(&[false, false, false, false, true, true, true], &links);
        let mut settings = super::hardware();
        settings.packet.payload = PAYLOAD;
        settings.pfc.expires = false;
        settings.pfc.reaction = Duration::ZERO;
        settings.watchdog.bound = Duration::from_millis(1);
        adjust(&mut settings);
        Self::of(id, topology, settings, traffic, "pfc-only")
    }

    /// Starts the test again with another scheme.
    pub fn with_scheme(self, scheme: &str) -> Self {
        Self::of(self.node.id(), self.fabric.topology, self.fabric.settings, self.traffic, scheme)
    }

    fn of(
        id: NodeId,
        topology: Topology,
        settings: Settings,
        traffic: Traffic,
        scheme: &str,
    ) -> Self {
        let scheme = AnyScheme::named(scheme).unwrap();
        let experiment = Experiment::new(topology, settings, scheme, traffic.clone(), 1).unwrap();
        let workload = experiment.workloads().swap_remove(id.index());
        let node = Node::new(&experiment.fabric, id, workload);
        Self { fabric: experiment.fabric, node, out: Outbox::default(), traffic, now: Time::ZERO }
    }

    /// Advances the node to this time, and checks its invariants.
    pub fn at(&mut self, micros: u64) -> &mut Self {
        self.now = time(micros);
        self.node.advance(&self.fabric, std::iter::empty(), self.now, &mut self.out);
        self.assert_invariants();
        self
    }

    /// Advances the node to `end`, while every neighbour tells it each 10 µs that it is alive.
    pub fn run_with_keepalives_until(&mut self, end: u64) -> &mut Self {
        let ports = self.fabric.topology.ports(self.node.id()).len() as u16;
        for now in (micros(self.now)..end).step_by(10) {
            (0..ports).for_each(|port| _ = self.at(now).receive(port, control(Control::Alive)));
        }
        self.at(end)
    }

    pub fn receive(&mut self, port: u16, frame: Frame) -> &mut Self {
        let arrival = Arrival { at: self.now, node: self.node.id(), port: PortId(port), frame };
        self.node.advance(&self.fabric, std::iter::once(arrival), self.now, &mut self.out);
        self.assert_invariants();
        self
    }

    /// Checks the invariants at both depths. The cheap check goes first, because the full one also
    /// examines idle queues, and would hide a change that the cheap one had lost track of.
    fn assert_invariants(&mut self) {
        for depth in [CheckDepth::Counters, CheckDepth::Full] {
            assert_eq!(self.node.check_invariants(&self.fabric, depth), Ok(()));
        }
    }

    /// Asserts that a check to this `depth` finds a violation whose message has these `words`.
    #[track_caller]
    pub fn assert_violation(&mut self, depth: CheckDepth, words: &str) {
        let problem = self.node.check_invariants(&self.fabric, depth).expect_err(words);
        assert!(problem.contains(words), "{problem}");
    }

    /// Delivers `count` data packets for the host `dst` to `port`, all at the current time.
    pub fn receive_data(&mut self, count: u64, port: u16, dst: u32) -> &mut Self {
        self.receive_data_as(Priority::ROCE, count, port, dst)
    }

    pub fn receive_data_as(
        &mut self,
        priority: Priority,
        count: u64,
        port: u16,
        dst: u32,
    ) -> &mut Self {
        for number in 0..count {
            let mut packet = Packet { priority, ..packet(Kind::Data, (port.into(), dst), number) };
            if priority == Priority::ESCAPE {
                packet.ext.get_or_insert_default().escaped_from = Some(Priority::ROCE);
            }
            self.receive(port, Frame::Packet(Box::new(packet)));
        }
        self
    }

    pub fn inject_fault(&mut self, change: FaultEvent) -> &mut Self {
        self.node.schedule(self.now, change);
        self
    }

    /// Takes the frames that `port` has started to send since the last call, each with its start
    /// time.
    pub fn frames(&mut self, port: u16) -> Vec<(u64, Frame)> {
        let link = self.fabric.topology.ports(self.node.id())[usize::from(port)];
        let is_its = |it: &mut Arrival| (it.node, it.port) == (link.peer, link.peer_port);
        let (sizes, latency) = (&self.fabric.settings.packet, self.fabric.latency());
        let [from_host, to_host] =
            [self.node.id(), link.peer].map(|it| self.fabric.topology.is_host(it));
        let directed = DirectedLink { cable: CABLE, from_host, to_host };
        let sent = self.out.arrivals.extract_if(.., is_its).map(|Arrival { at, frame, .. }| {
            let size = if let Frame::Packet(it) = &frame { it.frame() } else { sizes.pause };
            let fixed = match frame {
                Frame::Pfc(_) => latency.fixed_for_pfc(directed),
                _ => latency.fixed(directed),
            };
            (micros(at - fixed - sizes.time_on_link(size, CABLE.rate.byte_time())), frame)
        });
        sent.collect()
    }

    /// Takes what [`Self::frames`] would, and describes it in text, such as "3 pause, 9 resume".
    pub fn sent_summary(&mut self, port: u16) -> String {
        let said = self.frames(port).into_iter().map(|(at, it)| format!("{at} {}", describe(&it)));
        said.collect::<Vec<_>>().join(", ")
    }

    /// Takes what [`Self::frames`] would, and keeps only the packets.
    pub fn packets(&mut self, port: u16) -> Vec<(u64, Packet)> {
        let packets = self.frames(port).into_iter().filter_map(|(at, frame)| match frame {
            Frame::Packet(packet) => Some((at, *packet)),
            _ => None,
        });
        packets.collect()
    }

    /// Returns the time and the result of `pick` for each of the node's records that `pick`
    /// accepts.
    pub fn recorded<T>(&self, pick: impl Fn(&Event) -> Option<T>) -> Vec<(u64, T)> {
        self.out.records.iter().filter_map(|it| Some((micros(it.at), pick(&it.event)?))).collect()
    }

    pub fn incidents(&self) -> Vec<(u64, Incident)> {
        self.recorded(|event| match event {
            Event::Watchdog { incident, .. } => Some(*incident),
            _ => None,
        })
    }

    pub fn drops(&self) -> Vec<(u64, DropCause)> {
        self.recorded(|event| match event {
            Event::Dropped { cause, .. } => Some(*cause),
            _ => None,
        })
    }
}

pub fn time(micros: u64) -> Time {
    Time::ZERO + Duration::from_micros(micros)
}

fn micros(time: Time) -> u64 {
    time.as_nanos() / 1000
}

/// Makes data packet `number` of a QP, or a reply that expects that packet next.
pub fn packet(kind: Kind, (src, dst): (u32, u32), number: u64) -> Packet {
    Packet {
        kind,
        src: NodeId(src),
        dst: NodeId(dst),
        qp: QpId(0),
        entropy: 0,
        offset: SPAN * number,
        stamp: 0,
        frame_bytes: FRAME.0 as u16,
        priority: Priority::ROCE,
        ttl: Packet::INITIAL_TTL,
        is_marked: false,
        ack_request: true,
        coalesced: 0,
        early: [0; 4],
        is_routine: false,
        ends_message: false,
        telemetry: None,
        ext: None,
    }
}

pub fn pause() -> Frame {
    pfc(&[Priority::ROCE], &[])
}

pub fn resume() -> Frame {
    pfc(&[], &[Priority::ROCE])
}

pub fn pfc(pause: &[Priority], resume: &[Priority]) -> Frame {
    let (pause, resume) = (pause.to_vec().into(), resume.to_vec().into());
    Frame::Pfc(PfcFrame { pause, resume })
}

pub fn control(control: Control) -> Frame {
    Frame::Control(Box::new(control))
}

/// Makes the LSA in which the switch `origin` says that it cannot reach these `neighbours`.
pub fn lost(origin: u32, neighbours: &[u32]) -> Frame {
    let lost = neighbours.iter().copied().map(NodeId).collect();
    control(Control::Lsa(Lsa { origin: NodeId(origin), version: (Time::ZERO, 1), lost }))
}

/// Describes a frame in a word or two. Its priority is named only if it is not the RoCE priority.
fn describe(frame: &Frame) -> String {
    let naming = |word: &str, priority: Priority| match priority {
        Priority::ROCE => word.to_owned(),
        Priority::ESCAPE => format!("{word}/escape"),
        other => format!("{word}/{}", other.index()),
    };
    let all = |word, set: PrioritySet| set.iter().map(move |priority| naming(word, priority));
    let nodes = |probe: &PfcProbe| Vec::from_iter(probe.path.iter().map(|port| port.node.0));
    match frame {
        Frame::Packet(it) => {
            naming(&format!("{:?}#{}", it.kind, it.offset.0 / SPAN.0).to_lowercase(), it.priority)
        }
        Frame::Pfc(it) => {
            Vec::from_iter(all("pause", it.pause).chain(all("resume", it.resume))).join("+")
        }
        Frame::Control(it) => match &**it {
            Control::CreditsFreed { up_to, .. } => format!("freed{up_to:?}"),
            Control::CreditsSpent { spent, .. } => format!("spent{spent:?}"),
            Control::Hello { is_answer: false } => "hello".to_owned(),
            Control::Hello { is_answer: true } => "hello-back".to_owned(),
            Control::Probe(probe) => format!("probe{:?}", nodes(probe)),
            Control::Cycle(probe) => format!("cycle{:?}", nodes(probe)),
            Control::Alive => "alive".to_owned(),
            Control::CreditRequest { priority, bytes } => {
                naming(&format!("request({})", bytes.0 / SPAN.0), *priority)
            }
            Control::Credit { priority, bytes } => {
                naming(&format!("credit({})", bytes.0 / SPAN.0), *priority)
            }
            Control::CreditReturn { priority, still_wanted } => {
                naming(&format!("return({})", still_wanted.0 / SPAN.0), *priority)
            }
            Control::KeepalivesStopped => "silence".to_owned(),
            Control::Lsa(it) => {
                format!("lost{:?}", Vec::from_iter(it.lost.iter().map(|it| it.0)))
            }
        },
        Frame::OutOfBand(_) => unreachable!("out-of-band events cross no link"),
    }
}
