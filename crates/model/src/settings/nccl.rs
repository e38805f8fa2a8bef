//! The settings of the collective library. Where NCCL has an environment variable for a setting, the
//! key is that variable's name in lower case and without `NCCL_`.

use std::ops::RangeInclusive;

use derive_more::Display;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::NicSettings;
use super::nccl_lists::{NcclAlgorithm, Protocol, Protocols};
use crate::ids::Priority;
use crate::invalid::{Invalid, require};
use crate::message::MAX_CHANNELS;
use crate::units::{Bytes, Duration};

/// How collectives are carried out. The defaults are NCCL's.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NcclSettings {
    /// Whose rules decide what a rank sends and when. The other keys apply only to `nccl`, except
    /// that `simai` takes `pxn_disable` and `start_latency`.
    pub schedule: CollectiveSchedule,
    /// The algorithm of every all-reduce that names none itself (`NCCL_ALGO`). Unset, NCCL's tuner
    /// chooses by the size of the buffer and of the job.
    pub algo: Option<NcclAlgorithm>,
    /// The protocols among which the tuner chooses for rings and trees, written as for `NCCL_PROTO`.
    /// They are `ll`, `ll128` and `simple`. A `^` excludes those after it, and an entry such as
    /// `allreduce:ll` is for one collective. Unset, all are allowed.
    pub proto: Option<Protocols>,
    /// How the channels of a communicator that spans servers are counted.
    pub channel_rules: ChannelRules,
    /// The figures by which the tuner chooses an algorithm and a protocol.
    pub tuner_rules: TunerRules,
    /// The fewest channels that a communicator has (`NCCL_MIN_NCHANNELS`). It normally has two or four
    /// for each NIC that it uses in a server. A small buffer does not use all of them.
    pub min_nchannels: u8,
    /// The most channels that a communicator has (`NCCL_MAX_NCHANNELS`).
    pub max_nchannels: u8,
    /// The receiver's buffer for one connection of the Simple protocol (`NCCL_BUFFSIZE`). No more
    /// than this is ever outstanding on the connection.
    pub buffsize: Bytes,
    /// The buffer for one connection of the LL protocol (`NCCL_LL_BUFFSIZE`).
    pub ll_buffsize: Bytes,
    /// The buffer for one connection of the LL128 protocol (`NCCL_LL128_BUFFSIZE`).
    pub ll128_buffsize: Bytes,
    /// The size of the messages in which a send or an all-to-all crosses the network
    /// (`NCCL_P2P_NET_CHUNKSIZE`). A send of under eight of them uses a half or a quarter of this size.
    /// From two to eight may be outstanding on a connection, depending on how many peers share its
    /// channel.
    pub p2p_net_chunksize: Bytes,
    /// How many channels a send or an all-to-all uses for each peer (`NCCL_NCHANNELS_PER_NET_PEER`),
    /// rounded up to a power of two. Unset, it is 1 at 100 Gb/s and 4 at 400 Gb/s, or fewer if the
    /// peers would then not all run at once.
    pub nchannels_per_net_peer: Option<u8>,
    /// The queue pairs of one connection on each port of a NIC (`NCCL_IB_QPS_PER_CONNECTION`). Unset,
    /// the ports share `nic.qps` among them.
    pub ib_qps_per_connection: Option<u16>,
    /// Whether each slice is split over all the queue pairs of its connection
    /// (`NCCL_IB_SPLIT_DATA_ON_QPS`). If not, the queue pairs take slices in turn.
    // Off by default, because NCCL's queue pairs take slices in turn. Turn it on, with several
    // queue pairs, if ECMP's collisions slow a collective, as docs/kestrel.md advises. With it, 16
    // queue pairs closed 74% of the gap that collisions caused, instead of 51%, before commit
    // 578639dc. See journal/099-what-to-change-for-each-cause.md.
    pub ib_split_data_on_qps: bool,
    /// The retransmission timeout of NCCL's queue pairs, which is 4.096 µs × 2 to the power of
    /// `NCCL_IB_TIMEOUT`. Unset, it is NCCL's default of 4.29 s. But if the scenario sets `nic.rto`,
    /// `nic.give_up_after` or `nic.waits_while_answered`, those three apply to collectives too.
    pub rto: Option<Duration>,
    /// How many times one of NCCL's queue pairs retries after a timeout before its message fails
    /// (`NCCL_IB_RETRY_CNT`), from 0 to 7. Unset, it is 7 wherever `rto` applies.
    pub ib_retry_cnt: Option<u8>,
    /// The priority of clear-to-send messages, which NCCL sets with the traffic class
    /// `NCCL_IB_FIFO_TC`. Unset, it is that of the data.
    // Off by default, as it is something that operators tune. Set it if clear-to-send messages wait
    // behind data. In an all-to-all it cut the 90th percentile of their delay from 29 to 4.3 µs,
    // though the collective was no faster. Training in `kestrel-pinned` ended 7% sooner, on one
    // seed and before commit 578639dc. See journal/089-collectives-as-nccl-runs-them.md.
    pub ib_fifo_priority: Option<Priority>,
    /// Whether a GPU always sends by its own NIC (`NCCL_PXN_DISABLE`). If not, it passes its data to
    /// the GPU of its server that is on the receiver's rail.
    // Off by default, so that traffic keeps to its rail and every collective has a route on a
    // rail-only fabric. Turn it on for jobs that set this variable, or to compare with SimAI. No
    // gain is recorded. See docs/collectives.md and journal/088-agreeing-with-simai.md.
    pub pxn_disable: bool,
    /// Whether the switches of a scale-up domain may sum an all-reduce whose ranks are all in that domain
    /// (`NCCL_NVLS_ENABLE`). They do so where that is faster than a ring. Unset, they do not.
    // Off by default, so that stored scenarios repeat their runs. Turn it on for Hopper and Blackwell
    // GPUs, on which NCCL does. A large all-reduce on eight H100s then has a third more bus bandwidth.
    // See journal/350-todays-jobs.md.
    pub nvls_enable: Option<bool>,
    /// The time that a rank takes to start an operation. Unset, it is the tuner's figure for the
    /// protocol, from 6.6 to 14 µs. Under the schedule `simai` it delays every message, and unset it is 6 µs.
    pub start_latency: Option<Duration>,
    /// The latency of one step across the network, including `wire_latency`. Unset, it is the tuner's
    /// figure for the algorithm and protocol, from 2.7 to 14 µs.
    pub network_step_latency: Option<Duration>,
    /// The latency of one step inside a scale-up domain, including that of the domain itself. Unset,
    /// it is the tuner's figure for the algorithm and protocol, from 0.6 to 4 µs.
    pub scale_up_step_latency: Option<Duration>,
    /// The `start_latency` of the LL protocol alone.
    pub ll_start_latency: Option<Duration>,
    /// The `network_step_latency` of the LL protocol alone.
    pub ll_network_step_latency: Option<Duration>,
    /// The `start_latency` of the LL128 protocol alone.
    pub ll128_start_latency: Option<Duration>,
    /// The `network_step_latency` of the LL128 protocol alone.
    pub ll128_network_step_latency: Option<Duration>,
    /// The `start_latency` of the Simple protocol alone.
    pub simple_start_latency: Option<Duration>,
    /// The `network_step_latency` of the Simple protocol alone.
    pub simple_network_step_latency: Option<Duration>,
    /// The part of `network_step_latency` that is spent in NICs, cables and switches. The real path is
    /// simulated, so this part is taken out. The default is the delay through one switch and short
    /// cables.
    pub wire_latency: Duration,
    /// Whether a collective inside one scale-up domain is simulated as a few large messages, which
    /// take as long as all its steps would. This saves a great deal of time.
    pub collapse_in_domain: bool,
}

/// The rules by which the ranks of a collective decide what to send and when.
#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
#[display(rename_all = "kebab-case")]
pub enum CollectiveSchedule {
    /// As NCCL does it, with channels across rails, limited buffers and the latency of software.
    Nccl,
    /// As in a textbook: a step is one message, which is sent as soon as its data has arrived.
    Ideal,
    /// As SimAI does it: one rotated ring for each GPU of a server, and one message for each step.
    Simai,
}

/// How the channels of a communicator that spans servers are counted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ChannelRules {
    /// As in NCCL 2.32, by the rates of the NICs and of NVLink, and by the number of ranks.
    Nccl,
    /// Each NIC has one ring of two channels at any rate, and a send has two channels of whole chunks.
    /// A stored run that does not name its rules had these.
    TwoPerNic,
}

/// The figures by which the tuner chooses an algorithm and a protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum TunerRules {
    /// Those of NCCL 2.32 for the kind of GPU. As in NCCL, the choice does not depend on the latencies
    /// that a scenario gives.
    Nccl,
    /// Hopper's limits for every GPU, the rings' bandwidth for every tree, and the scenario's
    /// latencies. A stored run that does not name its rules had these.
    Simplified,
}

impl Default for NcclSettings {
    fn default() -> Self {
        Self {
            schedule: CollectiveSchedule::Nccl,
            algo: None,
            proto: None,
            channel_rules: ChannelRules::Nccl,
            tuner_rules: TunerRules::Nccl,
            min_nchannels: 1,
            max_nchannels: MAX_CHANNELS,
            buffsize: Bytes(4 << 20),
            ll_buffsize: Bytes(512 << 10),
            ll128_buffsize: Bytes(4800 << 10),
            p2p_net_chunksize: Bytes(128 << 10),
            nchannels_per_net_peer: None,
            ib_qps_per_connection: None,
            ib_split_data_on_qps: false,
            rto: None,
            ib_retry_cnt: None,
            ib_fifo_priority: None,
            pxn_disable: false,
            nvls_enable: None,
            start_latency: None,
            network_step_latency: None,
            scale_up_step_latency: None,
            ll_start_latency: None,
            ll_network_step_latency: None,
            ll128_start_latency: None,
            ll128_network_step_latency: None,
            simple_start_latency: None,
            simple_network_step_latency: None,
            wire_latency: Duration::from_nanos(2200),
            collapse_in_domain: true,
        }
    }
}

impl NcclSettings {
    /// The bytes that a buffer or a chunk may have.
    pub const SIZES: RangeInclusive<u64> = 4 << 10..=1 << 30;
    /// The most QPs of one connection.
    pub const MAX_QPS: u16 = 128;
    /// The timeout that NCCL gives its QPs by default, which is an `NCCL_IB_TIMEOUT` of 20.
    pub const DEFAULT_RTO: Duration = Duration::from_nanos(4096 << 20);
    /// The longest timeout of the verbs API.
    pub const MAX_RTO: Duration = Duration::from_nanos(4096 << 31);
    /// The most retries of the verbs API, which is also NCCL's default.
    pub const MAX_RETRIES: u8 = 7;

    /// Returns how many queue pairs a connection has on all the `ports` of a NIC together.
    pub fn qps(&self, nic: &NicSettings, ports: usize) -> usize {
        let ports = nic.visible_ports(ports).max(1);
        let by_nic = usize::from(nic.qps.per_pair()).div_ceil(ports);
        self.ib_qps_per_connection.map_or(by_nic, usize::from) * ports
    }

    /// Returns the size of the receiver's buffer for one connection of `protocol`.
    pub fn buffer(&self, protocol: Protocol) -> Bytes {
        match protocol {
            Protocol::Ll => self.ll_buffsize,
            Protocol::Ll128 => self.ll128_buffsize,
            Protocol::Simple => self.buffsize,
        }
    }

    /// Returns the start latency that is set for `protocol`, or else for all protocols.
    pub fn start_latency_of(&self, protocol: Protocol) -> Option<Duration> {
        let own = match protocol {
            Protocol::Ll => self.ll_start_latency,
            Protocol::Ll128 => self.ll128_start_latency,
            Protocol::Simple => self.simple_start_latency,
        };
        own.or(self.start_latency)
    }

    /// Returns the latency of a network step that is set for `protocol`, or else for all protocols.
    pub fn network_step_latency_of(&self, protocol: Protocol) -> Option<Duration> {
        let own = match protocol {
            Protocol::Ll => self.ll_network_step_latency,
            Protocol::Ll128 => self.ll128_network_step_latency,
            Protocol::Simple => self.simple_network_step_latency,
        };
        own.or(self.network_step_latency)
    }

    /// Checks the settings. A scenario plans its collectives before it checks its other settings.
    pub fn validate(&self) -> Result<(), Invalid> {
        for (count, key) in [
            (self.min_nchannels, "nccl.min_nchannels"),
            (self.max_nchannels, "nccl.max_nchannels"),
            (self.nchannels_per_net_peer.unwrap_or(1), "nccl.nchannels_per_net_peer"),
        ] {
            require(
                (1..=MAX_CHANNELS).contains(&count),
                key,
                &format!("from 1 to {MAX_CHANNELS}"),
            )?;
        }
        let is_ordered = self.min_nchannels <= self.max_nchannels;
        require(is_ordered, "nccl.min_nchannels", "at most `nccl.max_nchannels`")?;
        for (size, key) in [
            (self.buffsize, "nccl.buffsize"),
            (self.ll_buffsize, "nccl.ll_buffsize"),
            (self.ll128_buffsize, "nccl.ll128_buffsize"),
            (self.p2p_net_chunksize, "nccl.p2p_net_chunksize"),
        ] {
            require(Self::SIZES.contains(&size.0), key, "from 4KiB to 1GiB")?;
        }
        let has_qps =
            self.ib_qps_per_connection.is_none_or(|count| (1..=Self::MAX_QPS).contains(&count));
        require(has_qps, "nccl.ib_qps_per_connection", "from 1 to 128")?;
        let timeouts = Duration::from_micros(1)..=Self::MAX_RTO;
        require(self.rto.is_none_or(|it| timeouts.contains(&it)), "nccl.rto", "from 1us to 8796s")?;
        require(self.ib_retry_cnt <= Some(Self::MAX_RETRIES), "nccl.ib_retry_cnt", "from 0 to 7")?;
        for (latency, key) in [
            (self.start_latency, "nccl.start_latency"),
            (self.network_step_latency, "nccl.network_step_latency"),
            (self.scale_up_step_latency, "nccl.scale_up_step_latency"),
            (self.ll_start_latency, "nccl.ll_start_latency"),
            (self.ll_network_step_latency, "nccl.ll_network_step_latency"),
            (self.ll128_start_latency, "nccl.ll128_start_latency"),
            (self.ll128_network_step_latency, "nccl.ll128_network_step_latency"),
            (self.simple_start_latency, "nccl.simple_start_latency"),
            (self.simple_network_step_latency, "nccl.simple_network_step_latency"),
        ] {
            require(latency <= Some(Duration::from_millis(10)), key, "at most 10ms")?;
        }
        Ok(())
    }
}
