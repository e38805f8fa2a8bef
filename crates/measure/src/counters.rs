//! A run's results under the names of the counters that operators watch: `ethtool -S` and
//! `hw_counters` on NVIDIA's NICs, and SONiC's `show` commands on switches.
//!
//! `docs/configuration.md` lists the counters. As on hardware, "rx" is what a port received, so
//! `rx_prio3_pause` rises at the port that has to stop sending.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{
    DropCause, ESCAPE_PRIORITY, Error, Incident, NodeName, NodeNames, PortName, PortPriorityRow,
    Records, Tier, encoding,
};
use rustc_hash::{FxHashMap, FxHashSet};

/// The kind of device that has a counter.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Device {
    Nic,
    Switch,
}

/// What a counter counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Unit {
    Packets,
    Frames,
    Events,
    Bytes,
    /// The most bytes that were held at once. A fabric's total is the greatest, and not the sum.
    PeakBytes,
    Microseconds,
}

impl Unit {
    fn label(self) -> &'static str {
        match self {
            Self::Packets => "packets",
            Self::Frames => "frames",
            Self::Events => "events",
            Self::Bytes => "bytes",
            Self::PeakBytes => "bytes at the peak",
            Self::Microseconds => "microseconds",
        }
    }
}

/// What one port did on one priority, gathered from several tables.
#[derive(Debug, Clone, Default)]
struct Activity {
    row: Option<PortPriorityRow>,
    /// How long this port kept its peer paused.
    peer_paused_ns: u64,
    /// Lossless packets that arrived here and found no room.
    overflow_drops: u64,
    /// Lossy packets that found no room: in this port's queue on a switch, or in a NIC's buffer.
    lossy_drops: u64,
    /// Those in both directions.
    watchdog_drops: u64,
    storms_detected: u64,
    storms_restored: u64,
}

impl Activity {
    fn get(&self, column: fn(&PortPriorityRow) -> u64) -> u64 {
        self.row.as_ref().map_or(0, column)
    }

    fn watchdog_rx_drops(&self) -> u64 {
        self.get(|row| row.watchdog_rx_drops.unwrap_or(0))
    }
}

/// One counter of real hardware.
struct Counter {
    device: Device,
    /// Where an operator reads it.
    source: &'static str,
    /// Its name, in which `#` stands for the priority. Without that, it covers all priorities.
    name: &'static str,
    unit: Unit,
    read: fn(&Activity) -> u64,
}

const fn ethtool(name: &'static str, unit: Unit, read: fn(&Activity) -> u64) -> Counter {
    Counter { device: Device::Nic, source: "ethtool -S", name, unit, read }
}

const fn hw_counter(name: &'static str, unit: Unit, read: fn(&Activity) -> u64) -> Counter {
    Counter { device: Device::Nic, source: "hw_counters", name, unit, read }
}

const fn sonic(
    source: &'static str,
    name: &'static str,
    unit: Unit,
    read: fn(&Activity) -> u64,
) -> Counter {
    Counter { device: Device::Switch, source, name, unit, read }
}

#[rustfmt::skip]
const COUNTERS: &[Counter] = {
    use Unit::{Bytes, Events, Frames, Microseconds, Packets, PeakBytes};
    &[
        ethtool("rx_prio#_bytes", Bytes, |it| it.get(|row| row.received_bytes)),
        ethtool("rx_prio#_packets", Packets, |it| it.get(|row| row.received_packets)),
        ethtool("rx_prio#_discards", Packets, |it| it.overflow_drops.saturating_add(it.lossy_drops)),
        ethtool("tx_prio#_bytes", Bytes, |it| it.get(|row| row.sent_bytes)),
        ethtool("tx_prio#_packets", Packets, |it| it.get(|row| row.sent_packets)),
        ethtool("rx_prio#_pause", Frames, |it| it.get(|row| row.pfc_frames_received)),
        ethtool("rx_prio#_pause_duration", Microseconds, |it| it.get(|row| row.paused_ns) / 1000),
        ethtool("rx_prio#_pause_transition", Events, |it| it.get(|row| row.resumes)),
        ethtool("tx_prio#_pause", Frames, |it| it.get(|row| row.pfc_frames_sent)),
        ethtool("tx_prio#_pause_duration", Microseconds, |it| it.peer_paused_ns / 1000),
        hw_counter("np_ecn_marked_roce_packets", Packets, |it| it.get(|row| row.marked_packets)),
        hw_counter("np_cnp_sent", Packets, |it| it.get(|row| row.cnps_sent)),
        hw_counter("rp_cnp_handled", Packets, |it| it.get(|row| row.cnps_handled)),
        hw_counter("rp_cnp_ignored", Packets, |it| it.get(|row| row.cnps_ignored)),
        hw_counter("out_of_sequence", Packets, |it| it.get(|row| row.out_of_order_packets)),
        hw_counter("packet_seq_err", Packets, |it| it.get(|row| row.naks_received)),
        hw_counter("local_ack_timeout_err", Events, |it| it.get(|row| row.timeouts)),
        sonic("show pfc counters", "Port Rx PFC#", Frames, |it| it.get(|row| row.pfc_frames_received)),
        sonic("show pfc counters", "Port Tx PFC#", Frames, |it| it.get(|row| row.pfc_frames_sent)),
        sonic("show queue counters", "UC# Counter/pkts", Packets, |it| it.get(|row| row.sent_packets)),
        sonic("show queue counters", "UC# Counter/bytes", Bytes, |it| it.get(|row| row.sent_bytes)),
        sonic("show queue counters", "UC# Drop/pkts", Packets, |it| it.lossy_drops),
        sonic("show queue wredcounters", "UC# EcnMarked/pkts", Packets, |it| it.get(|row| row.marked_packets)),
        sonic("show queue watermark unicast", "UC#", PeakBytes, |it| it.get(|row| row.peak_queue_bytes)),
        sonic("show priority-group watermark shared", "PG#", PeakBytes, |it| it.get(|row| row.peak_shared_bytes)),
        sonic("show priority-group watermark headroom", "PG#", PeakBytes, |it| it.get(|row| row.peak_headroom_bytes)),
        sonic("show priority-group drop counters", "PG#", Packets, |it| it.overflow_drops),
        sonic("show pfcwd stats", "queue # STORM DETECTED", Events, |it| it.storms_detected),
        sonic("show pfcwd stats", "queue # STORM RESTORED", Events, |it| it.storms_restored),
        sonic("show pfcwd stats", "queue # TX DROP", Packets, |it| it.watchdog_drops.saturating_sub(it.watchdog_rx_drops())),
        sonic("show pfcwd stats", "queue # RX DROP", Packets, Activity::watchdog_rx_drops),
    ]
};

/// A node and the number of one of its ports.
type Port = (u32, u16);

/// The counters of every port of a run.
#[derive(Debug)]
pub struct Counters {
    ports: Vec<(Port, Device)>,
    /// Boxes keep the table small, and lie in the order in which the ports are read.
    activities: FxHashMap<(Port, u8), Box<Activity>>,
    /// The priorities that any port used. No hardware has the escape class, so it is left out.
    priorities: BTreeSet<u8>,
    names: NodeNames,
    /// Whether the counters of drops are whole. A condensed run of an earlier version does not say where its
    /// later drops were.
    pub has_all_drops: bool,
}

/// One counter over all the ports that have it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CounterTotal {
    /// Where an operator reads it, such as `ethtool -S`.
    #[borsh(deserialize_with = "encoding::read_word")]
    pub source: &'static str,
    /// Its name there.
    pub name: String,
    /// What it counts.
    #[borsh(deserialize_with = "encoding::read_word")]
    pub unit: &'static str,
    /// The sum over all ports, or for a watermark the greatest.
    pub total: u64,
    /// Whether the run counted more than its folder has a record of.
    pub is_lower_bound: bool,
    /// The port with the greatest value, and that value.
    pub highest: (NodeName, PortName, u64),
}

impl Counters {
    /// Gathers them from a run's tables. They are all zero if the run is from a version that wrote no
    /// `port_priorities` table.
    pub fn of(records: &Records) -> Result<Self, Error> {
        let peers = records.ports.iter().map(|it| ((it.node, it.port), (it.peer, it.peer_port)));
        let mut peers = Vec::from_iter(peers);
        peers.sort_unstable();
        peers.dedup_by_key(|&mut (port, _)| port);
        let mut activities = FxHashMap::<(Port, u8), Box<Activity>>::default();
        let mut priorities = BTreeSet::new();
        records.port_priorities.for_each(|row| {
            let port = (row.node, row.port);
            priorities.insert(row.priority);
            activities.entry((port, row.priority)).or_default().row = Some(row.clone());
            if row.paused_ns > 0
                && let Ok(place) = peers.binary_search_by_key(&port, |it| it.0)
            {
                let (_, peer) = peers[place];
                activities.entry((peer, row.priority)).or_default().peer_paused_ns = row.paused_ns;
            }
        })?;
        priorities.retain(|&priority| priority < ESCAPE_PRIORITY);
        let coverage = records.for_each_drop(|row, cause| {
            let activity = activities.entry(((row.node, row.port), row.priority)).or_default();
            let count = match cause {
                DropCause::Overflow => &mut activity.overflow_drops,
                DropCause::Lossy => &mut activity.lossy_drops,
                DropCause::Watchdog => &mut activity.watchdog_drops,
                DropCause::Ttl | DropCause::CrashedOrCut | DropCause::LinkError => return,
            };
            *count = count.saturating_add(row.packets);
        })?;
        for row in &records.watchdog {
            let activity = activities.entry(((row.node, row.port), row.priority)).or_default();
            match row.incident {
                Incident::Flush | Incident::Forward => activity.storms_detected += 1,
                // The lossless watchdog restores peers too, but no switch has that watchdog.
                Incident::Restore if activity.storms_restored < activity.storms_detected => {
                    activity.storms_restored += 1;
                }
                _ => {}
            }
        }
        let hosts = records.nodes.iter().filter(|node| node.tier == Tier::Host);
        let hosts = BTreeSet::from_iter(hosts.map(|host| host.node));
        let device =
            |(node, _): Port| if hosts.contains(&node) { Device::Nic } else { Device::Switch };
        let ports = peers.into_iter().map(|(port, _)| (port, device(port))).collect();
        let names = NodeNames::from_rows(&records.nodes).with_ports(&records.ports);
        Ok(Self { ports, activities, priorities, names, has_all_drops: coverage.is_whole() })
    }

    /// Calls `visit` with each counter of one `port`: its index in [`COUNTERS`], its priority if it
    /// has one, and its value.
    fn read_port(&self, port: Port, device: Device, mut visit: impl FnMut(usize, Option<u8>, u64)) {
        let of_priority =
            |&priority| (priority, self.activities.get(&(port, priority)).map(Box::as_ref));
        let activities = Vec::from_iter(self.priorities.iter().map(of_priority));
        for (index, counter) in COUNTERS.iter().enumerate().filter(|(_, it)| it.device == device) {
            let values =
                activities.iter().map(|&(priority, it)| (priority, it.map_or(0, counter.read)));
            if counter.name.contains('#') {
                values.for_each(|(priority, value)| visit(index, Some(priority), value));
            } else {
                visit(index, None, values.map(|(_, value)| value).fold(0, u64::saturating_add));
            }
        }
    }

    /// Writes a row of CSV for each counter of each port.
    pub fn write_csv(&self, mut out: impl Write) -> io::Result<()> {
        writeln!(out, "node,port,priority,source,counter,value,unit")?;
        for &(port @ (node, number), device) in &self.ports {
            let mut readings = Vec::new();
            self.read_port(port, device, |index, priority, value| {
                readings.push((&COUNTERS[index], priority, value));
            });
            let (node, port) = (self.names.of(node), self.names.of_port(node, number).bare());
            for (counter, priority, value) in readings {
                let (name, unit) = (counter.name_for(priority), counter.unit.label());
                let priority = priority.map(|it| it.to_string()).unwrap_or_default();
                let source = counter.source;
                writeln!(out, "{node},{port},{priority},{source},{name},{value},{unit}")?;
            }
        }
        out.flush()
    }

    /// Returns the total of each counter that is not zero everywhere, under a key that sorts the
    /// counters of all runs in one order.
    pub fn totals(&self) -> BTreeMap<(usize, Option<u8>), CounterTotal> {
        // The last place of each counter is for all priorities together.
        let mut sums =
            vec![[(0u64, Port::default(), 0); ESCAPE_PRIORITY as usize + 1]; COUNTERS.len()];
        let active = FxHashSet::from_iter(self.activities.keys().map(|&(port, _)| port));
        for &(port, device) in self.ports.iter().filter(|(port, _)| active.contains(port)) {
            self.read_port(port, device, |index, priority, value| {
                let place = usize::from(priority.unwrap_or(ESCAPE_PRIORITY));
                let (sum, at, highest) = &mut sums[index][place];
                *sum = sum.saturating_add(value);
                if value > *highest {
                    (*at, *highest) = (port, value);
                }
            });
        }
        let total = |(key @ (index, priority), (sum, (node, port), highest)): (_, (_, Port, _))| {
            let counter: &Counter = &COUNTERS[index];
            let total = CounterTotal {
                source: counter.source,
                name: counter.name_for(priority),
                unit: counter.unit.label(),
                total: if counter.unit == Unit::PeakBytes { highest } else { sum },
                is_lower_bound: !self.has_all_drops && counter.counts_drops(),
                highest: (self.names.of(node), self.names.of_port(node, port), highest),
            };
            (key, total)
        };
        let priorities = || (0..ESCAPE_PRIORITY).map(Some).chain([None]);
        let keys = (0..COUNTERS.len()).flat_map(|index| priorities().map(move |it| (index, it)));
        keys.zip(sums.into_iter().flatten()).filter(|(_, (sum, ..))| *sum > 0).map(total).collect()
    }
}

impl Counter {
    fn counts_drops(&self) -> bool {
        let only_drops = Activity {
            overflow_drops: 1,
            lossy_drops: 1,
            watchdog_drops: 1,
            ..Activity::default()
        };
        (self.read)(&only_drops) > 0
    }

    fn name_for(&self, priority: Option<u8>) -> String {
        self.name.replace('#', &priority.unwrap_or_default().to_string())
    }
}
