//! The records of a small, clean run, to be doctored.

use fabric_check::{CheckReport, check};
use fabric_records::*;
use tempfile::TempDir;

pub const BOUND_NS: u64 = 1_000_000;
/// Host 0 hangs on `NEAR` and host 1 on `FAR`, each on port 1.
pub const NEAR: u32 = 2;
/// Joined to `NEAR` by two links, on ports 2 and 3.
pub const FAR: u32 = 3;

#[derive(Default)]
pub struct Records {
    pub summary: Summary,
    pub messages: Vec<MessageRow>,
    pub deliveries: Vec<DeliveryRow>,
    pub drops: Vec<DropRow>,
    pub trims: Vec<TrimRow>,
    pub pauses: Vec<PauseRow>,
    pub ports: Vec<PortRow>,
    pub faults: Vec<FaultRow>,
    pub watchdog: Vec<WatchdogRow>,
}

impl Records {
    /// Host 0 sends three messages to host 1, over links of 100 Gb/s and 1 µs.
    pub fn clean() -> Self {
        let links = [(0, 1, NEAR), (1, 1, FAR), (NEAR, 2, FAR), (NEAR, 3, FAR)];
        let delivery =
            |id| DeliveryRow { at_ns: 5_000 + id * 100, host: 1, id, connection: 7, sequence: id };
        let deliveries: Vec<_> = (0..3).map(delivery).collect();
        Self {
            summary: Summary {
                status: Status::Finished,
                copies: 1,
                messages: MessageCounts { total: 3, delivered: 3, failed: 0, delivered_bytes: 300 },
                pause: PauseTotals { bound_ns: Some(BOUND_NS), ..PauseTotals::default() },
                lossless_priorities: vec![3],
                full_frame_bytes: 4_178,
                ..Summary::default()
            },
            messages: deliveries.iter().map(message).collect(),
            deliveries,
            ports: links.iter().flat_map(|&(a, n, b)| [port(a, n, b), port(b, n, a)]).collect(),
            ..Self::default()
        }
    }

    /// Adds a link, on the port of this `number` at both ends.
    pub fn link(&mut self, a: u32, number: u16, b: u32) {
        self.ports.extend([port(a, number, b), port(b, number, a)]);
    }

    pub fn write(&self) -> (TempDir, Run) {
        let desk = TempDir::new().unwrap();
        let dir = desk.path().join("run");
        let mut writer = RunWriter::create(&dir, &self.summary, "").unwrap();
        push_all(&mut writer, &self.messages);
        push_all(&mut writer, &self.deliveries);
        push_all(&mut writer, &self.drops);
        push_all(&mut writer, &self.trims);
        push_all(&mut writer, &self.pauses);
        push_all(&mut writer, &self.ports);
        push_all(&mut writer, &self.faults);
        push_all(&mut writer, &self.watchdog);
        push_all(&mut writer, &[0, 1, NEAR, FAR].map(node));
        writer.finish(&self.summary).unwrap();
        (desk, Run::open(&dir).unwrap())
    }

    pub fn judge(&self) -> CheckReport {
        check(&self.write().1).unwrap()
    }

    pub fn printed(&self) -> String {
        self.judge().to_string()
    }

    /// The ways in which the promise of this number is broken.
    pub fn violations(&self, promise: usize) -> Vec<&'static str> {
        self.judge().findings[promise - 1].violations.keys().copied().collect()
    }

    pub fn keeps(&self, promise: usize) -> bool {
        self.violations(promise).is_empty()
    }
}

fn push_all<R: Row + Clone>(writer: &mut RunWriter, rows: &[R]) {
    rows.iter().for_each(|row| writer.push(row.clone()).unwrap());
}

fn message(delivery: &DeliveryRow) -> MessageRow {
    MessageRow {
        id: delivery.id,
        src: 0,
        dst: delivery.host,
        bytes: 100,
        priority: 3,
        tag: "flow".into(),
        connection: Some(delivery.connection),
        sequence: Some(delivery.sequence),
        start_ns: Some(1_000),
        delivered_ns: Some(delivery.at_ns),
        acked_ns: Some(9_000),
        ideal_ns: 6_000,
        outcome: Outcome::Delivered,
        via: fabric_records::Via::Network,
        ready_ns: None,
        cleared_ns: None,
        failed_ns: None,
    }
}

fn node(node: u32) -> NodeRow {
    let tier = if node < NEAR { Tier::Host } else { Tier::Leaf };
    NodeRow {
        node,
        tier,
        buffer_bytes: 0,
        peak_buffer_bytes: 0,
        resent_packets: 0,
        name: None,
        server: None,
    }
}

fn port(node: u32, port: u16, peer: u32) -> PortRow {
    PortRow {
        node,
        port,
        peer,
        peer_port: port,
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
        peak_queue_bytes: 0,
        limit_reached_ns: None,
        fill_ns: None,
    }
}
