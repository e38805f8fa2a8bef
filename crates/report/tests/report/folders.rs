//! Run folders made by hand, with the dull fields filled in.

use fabric_records::*;
use fabric_verdict::{Comparison, Variant};

pub const HOST: u32 = 0;
pub const LEAF: u32 = 100;

/// What a run folder will hold.
#[derive(Clone)]
pub struct Folder {
    summary: Summary,
    messages: Vec<MessageRow>,
    pub nodes: Vec<NodeRow>,
    ports: Vec<PortRow>,
    pauses: Vec<PauseRow>,
    backoffs: Vec<BackoffRow>,
}

impl Folder {
    /// A finished, saved run of one host and one leaf, in which nothing happened.
    pub fn new(scheme: &str) -> Self {
        let node = |node, tier, peak_buffer_bytes| NodeRow {
            node,
            tier,
            buffer_bytes: 64_000_000,
            peak_buffer_bytes,
            resent_packets: 0,
            name: None,
            server: None,
        };
        Self {
            summary: Summary {
                status: Status::Finished,
                saved: true,
                scheme: scheme.into(),
                seed: 1,
                simulated_time_ns: 100_000,
                queue_limit_bytes: Some(2_000_000),
                ..Summary::default()
            },
            messages: Vec::new(),
            nodes: vec![node(HOST, Tier::Host, 9_000_000), node(LEAF, Tier::Leaf, 3_000_000)],
            ports: vec![port(HOST), port(LEAF)],
            pauses: Vec::new(),
            backoffs: Vec::new(),
        }
    }

    pub fn with(mut self, change: impl FnOnce(&mut Summary)) -> Self {
        change(&mut self.summary);
        self
    }

    pub fn incomplete(self, reason: &str) -> Self {
        self.with(|run| (run.status, run.reason) = (Status::Incomplete, Some(reason.into())))
    }

    pub fn load(
        self,
        kind: LoadKind,
        first_id: u64,
        operations: u64,
        ids_per_operation: u64,
    ) -> Self {
        let load =
            Load { tag: "load".into(), kind, first_id, operations, ids_per_operation, job: None };
        self.with(|run| run.loads.push(load))
    }

    pub fn messages(mut self, messages: impl IntoIterator<Item = MessageRow>) -> Self {
        for message in messages {
            self.summary.messages.total += 1;
            self.summary.messages.delivered += u64::from(message.outcome == Outcome::Delivered);
            self.summary.messages.failed += u64::from(message.outcome == Outcome::Failed);
            self.messages.push(message);
        }
        self
    }

    pub fn paused(mut self, node: u32, from_ns: u64, for_ns: u64) -> Self {
        self.pauses.push(PauseRow {
            node,
            port: 1,
            priority: 3,
            from_ns,
            until_ns: from_ns + for_ns,
        });
        self.ports.iter_mut().find(|port| port.node == node).unwrap().paused_ns += for_ns;
        self.summary.pause.frames += 1;
        self.summary.pause.total_ns += for_ns;
        self.summary.pause.longest_ns = self.summary.pause.longest_ns.max(for_ns);
        self
    }

    pub fn backed_off(mut self, at_ns: u64) -> Self {
        self.backoffs.push(BackoffRow { at_ns, host: HOST, connection: 0, id: 0 });
        self
    }

    /// One more port of the leaf reached the queue limit.
    pub fn filled(mut self, at_ns: u64, fill_ns: u64) -> Self {
        self.ports.push(PortRow {
            port: self.ports.len() as u16,
            peak_queue_bytes: 2_000_000,
            limit_reached_ns: Some(at_ns),
            fill_ns: Some(fill_ns),
            ..port(LEAF)
        });
        self
    }

    pub fn variant(self) -> Variant {
        compare([self]).variants.remove(0)
    }

    fn write(self, dir: &std::path::Path) -> Run {
        fn push_all<R: Row>(writer: &mut RunWriter, rows: Vec<R>) {
            rows.into_iter().for_each(|row| writer.push(row).unwrap());
        }
        let mut writer = RunWriter::create(dir, &self.summary, "").unwrap();
        push_all(&mut writer, self.messages);
        push_all(&mut writer, self.nodes);
        push_all(&mut writer, self.ports);
        push_all(&mut writer, self.pauses);
        push_all(&mut writer, self.backoffs);
        if self.summary.reason.as_deref() != Some(Summary::INTERRUPTED) {
            writer.finish(&self.summary).unwrap();
        }
        Run::open(dir).unwrap()
    }
}

pub fn compare(folders: impl IntoIterator<Item = Folder>) -> Comparison {
    let out = tempfile::tempdir().unwrap();
    let write =
        |(index, folder): (usize, Folder)| folder.write(&out.path().join(index.to_string()));
    Comparison::of(&folders.into_iter().enumerate().map(write).collect::<Vec<_>>()).unwrap()
}

/// 1,000 bytes for [`HOST`], from a sender and connection of its own. It is acknowledged 100 ns
/// after it is delivered, and alone would take 100 ns.
pub fn delivered(id: u64, start_ns: u64, delivered_ns: u64) -> MessageRow {
    MessageRow {
        id,
        src: id as u32 + 1,
        dst: HOST,
        bytes: 1_000,
        priority: 3,
        tag: "bystander".into(),
        connection: Some(id),
        sequence: Some(0),
        start_ns: Some(start_ns),
        delivered_ns: Some(delivered_ns),
        acked_ns: Some(delivered_ns + 100),
        ideal_ns: 100,
        outcome: Outcome::Delivered,
        via: fabric_records::Via::Network,
        ready_ns: None,
        cleared_ns: None,
        failed_ns: None,
    }
}

pub fn undelivered(id: u64, start_ns: u64, outcome: Outcome) -> MessageRow {
    MessageRow { delivered_ns: None, acked_ns: None, outcome, ..delivered(id, start_ns, 0) }
}

/// Its bus carries 9,000 bytes an iteration.
pub fn all_reduce() -> LoadKind {
    LoadKind::Collective {
        name: "all-reduce".into(),
        algorithm: "ring".into(),
        ranks: 4,
        bytes: 6_000,
        bus_factor: 1.5,
        nccl: None,
    }
}

fn port(node: u32) -> PortRow {
    PortRow {
        node,
        port: 1,
        peer: HOST + LEAF - node,
        peer_port: 1,
        rate_bps: 100_000_000_000,
        delay_ps: 1_000_000,
        loss_ppb: 0,
        least_rate_bps: None,
        name: None,
        sent_packets: 0,
        sent_bytes: 0,
        received_packets: 0,
        received_bytes: 0,
        marked_packets: 0,
        trimmed_packets: 0,
        pause_frames_sent: 0,
        paused_ns: 0,
        peak_queue_bytes: if node == HOST { 9_000_000 } else { 50_000 },
        limit_reached_ns: None,
        fill_ns: None,
    }
}
