//! The `[servers]` table.

use fabric_model::fault::MIN_HOST_RATE;
use fabric_model::ids::NodeId;
use fabric_model::invalid::{Invalid, require};
use fabric_model::topology::{GpuArchitecture, ScaleUp, Topology};
use fabric_model::units::{Duration, Rate};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::document::TomlNode;
use crate::error::Error;

const MAX_GPUS: u32 = 1024;
/// The most NICs that one GPU may have.
const MAX_NICS_PER_GPU: u32 = 16;

/// GPU servers, which are all alike. Each GPU is one host, and a server's hosts have ascending ids.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Servers {
    /// How many servers there are. A fabric with rails needs this. In any other, all hosts that are
    /// not storage hosts are grouped into servers.
    pub(super) count: Option<u32>,
    /// The kind of GPU, which gives the defaults of `gpus`, `domain` and `scale_up_rate`.
    #[serde(default)]
    pub(crate) gpu: Gpu,
    /// The GPUs in each server. By default 8, or 4 for "gb200".
    gpus: Option<u32>,
    /// The NICs in each server, which must be a multiple or a divisor of `gpus`. By default each
    /// GPU has one. A GPU without a NIC reaches the network through another GPU of its domain.
    pub(super) nics: Option<u32>,
    /// The GPUs in each scale-up (NVLink) domain, which must be a multiple or a divisor of `gpus`.
    /// By default a domain is one server, or 72 GPUs for "gb200". With 1 there are no domains.
    domain: Option<u32>,
    /// The rate at which each GPU can send within its domain, and at which it can receive. The
    /// default is what NCCL assumes of the kind of GPU, which is about 80% of the nominal rate.
    scale_up_rate: Option<Rate>,
    /// The one-way delay between two GPUs of a domain.
    #[serde(default = "default_latency")]
    scale_up_latency: Duration,
    /// The most that one GPU can send through all its NICs together, and the most that it can receive. That
    /// is the limit of its PCIe link: about "400Gbps" for 16 lanes of PCIe 5. Unset, only its cables limit it.
    // Off by default, because which PCIe links lie between a GPU and its NICs depends on the server. Set it
    // if a GPU has several NICs: with four of 400 Gb/s it then gets 49 GB/s and not 195. See
    // journal/1442-a-host-that-is-slower-than-its-links.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pcie_rate: Option<Rate>,
}

/// A kind of GPU.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Gpu {
    /// 240 GB/s in each direction.
    A100,
    /// 160 GB/s in each direction.
    H800,
    /// 371 GB/s in each direction.
    #[default]
    H100,
    /// 371 GB/s in each direction.
    H200,
    /// 722 GB/s in each direction.
    B200,
    /// 722 GB/s in each direction, in servers of 4 and domains of 72 (NVL72).
    Gb200,
}

impl Gpu {
    /// Every kind.
    pub const ALL: [Self; 6] =
        [Self::A100, Self::H800, Self::H100, Self::H200, Self::B200, Self::Gb200];

    /// Returns what `servers.gpu` calls it.
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    /// Returns the most usual kind that has this `architecture`.
    pub fn usual_of(architecture: GpuArchitecture) -> Self {
        match architecture {
            GpuArchitecture::Ampere => Self::A100,
            GpuArchitecture::Hopper => Self::H100,
            GpuArchitecture::Blackwell => Self::B200,
        }
    }

    /// NCCL 2.30 assumes 20 GB/s on each of an A100's 12 links, 20.6 on each of an H100's 18 and 40.1
    /// on each of a B200's 18. The figure for the H800 is 80% of its nominal 200 GB/s.
    fn scale_up_rate(self) -> Rate {
        let megabytes_per_second = match self {
            Self::A100 => 240_000,
            Self::H800 => 160_000,
            Self::H100 | Self::H200 => 370_800,
            Self::B200 | Self::Gb200 => 721_800,
        };
        Rate::from_mbps(f64::from(megabytes_per_second * 8))
    }

    /// About what its 16 lanes carry in each direction. An A100 has PCIe 4, Hopper has PCIe 5, and Blackwell has
    /// at most PCIe 6.
    fn pcie_rate(self) -> Rate {
        Rate::from_gbps(match self.architecture() {
            GpuArchitecture::Ampere => 200.0,
            GpuArchitecture::Hopper => 400.0,
            GpuArchitecture::Blackwell => 800.0,
        })
    }

    fn architecture(self) -> GpuArchitecture {
        match self {
            Self::A100 => GpuArchitecture::Ampere,
            Self::H800 | Self::H100 | Self::H200 => GpuArchitecture::Hopper,
            Self::B200 | Self::Gb200 => GpuArchitecture::Blackwell,
        }
    }

    /// These are the figures of NCCL's tuner (`nvlsEfficiency` in `src/tuning/model.h`).
    fn nvls_efficiency(self) -> Option<f64> {
        match self {
            Self::A100 => None,
            Self::H800 | Self::H100 | Self::H200 => Some(0.85),
            Self::B200 | Self::Gb200 => Some(0.74),
        }
    }
}

/// On an H100, a store to another GPU becomes visible after about this long.
fn default_latency() -> Duration {
    Duration::from_nanos(800)
}

/// What a server consists of, once the defaults are settled.
#[derive(Debug, Clone, Copy)]
pub(super) struct ServerShape {
    pub gpus: u32,
    pub nics: u32,
    domain: u32,
    scale_up: ScaleUp,
    pcie_rate: Option<Rate>,
}

impl Servers {
    /// Reads the table of a scenario's `root`, if it has servers. A scale-up rate in an included file, which is
    /// what `calibrate` writes, is not enough to make servers of plain hosts.
    pub(crate) fn read(root: &TomlNode) -> Result<Option<Self>, Error> {
        let servers = root.read("servers")?.flatten();
        let [Some(table), Some(rate), Some(include)] =
            ["servers", "servers.scale_up_rate", "include"].map(|key| root.get(key))
        else {
            return Ok(servers);
        };
        let is_included = [table, rate]
            .iter()
            .all(|it| !it.location.is_flag() && !it.location.has_source_of(&include.location));
        Ok(if is_included && table.entries()?.len() == 1 { None } else { servers })
    }

    /// Checks the table, and fills in the defaults that depend on other keys.
    pub(super) fn settle(&mut self) -> Result<ServerShape, Invalid> {
        let is_nvl72 = self.gpu == Gpu::Gb200;
        let gpus = *self.gpus.get_or_insert(if is_nvl72 { 4 } else { 8 });
        require((1..=MAX_GPUS).contains(&gpus), "servers.gpus", &format!("1 to {MAX_GPUS}"))?;
        let fits =
            |count: u32| count > 0 && (count.is_multiple_of(gpus) || gpus.is_multiple_of(count));
        let expected = format!("a multiple or a divisor of the {gpus} GPUs of a server");

        let nics = *self.nics.get_or_insert(gpus);
        require(fits(nics), "servers.nics", &expected)?;
        let most = format!("at most {MAX_NICS_PER_GPU} for each GPU");
        require(nics <= gpus * MAX_NICS_PER_GPU, "servers.nics", &most)?;

        let domain = *self.domain.get_or_insert(if is_nvl72 { 72 } else { gpus });
        require(fits(domain), "servers.domain", &expected)?;
        let gpus_per_nic = gpus.div_ceil(nics);
        if !domain.is_multiple_of(gpus_per_nic) {
            return Err(Invalid::new(
                &["servers.domain", "servers.nics"],
                format!("{gpus_per_nic} GPUs share a NIC, but they are not in one scale-up domain"),
                format!("make `servers.domain` a multiple of {gpus_per_nic}, or add NICs"),
            ));
        }

        let rate = *self.scale_up_rate.get_or_insert(self.gpu.scale_up_rate());
        require(rate >= Rate::from_mbps(1.0), "servers.scale_up_rate", "at least 1Mbps")?;
        let latency = self.scale_up_latency;
        let allowed = Duration::from_nanos(1)..=Duration::from_millis(1);
        require(allowed.contains(&latency), "servers.scale_up_latency", "1ns to 1ms")?;
        let scale_up = ScaleUp {
            rate,
            latency,
            nvls_efficiency: self.gpu.nvls_efficiency(),
            architecture: self.gpu.architecture(),
        };
        let pcie_rate = self.pcie_rate;
        let is_moving = pcie_rate.is_none_or(|rate| rate >= MIN_HOST_RATE);
        require(is_moving, "servers.pcie_rate", &format!("at least {MIN_HOST_RATE}"))?;
        Ok(ServerShape { gpus, nics, domain, scale_up, pcie_rate })
    }

    /// Warns if each GPU has several NICs that are faster together than its PCIe link, and nothing limits them.
    pub(crate) fn warning_of_pcie(&self, topology: &Topology, root: &TomlNode) -> Option<String> {
        let (nics, limit) = (self.nics? / self.gpus?, self.gpu.pcie_rate());
        let rate = topology.nic_rate(topology.hosts_of(topology.servers().next()?)[0]);
        (self.pcie_rate.is_none() && nics > 1 && rate > limit).then(|| {
            format!(
                "{}: the {nics} NICs of each GPU have {rate} together, but the PCIe link of such a GPU carries only \
                 about {limit}; to simulate that limit, set `servers.pcie_rate`",
                root.location_of("servers.nics")
            )
        })
    }

    /// Refuses a number of `hosts` that does not make whole servers, and fills in `count`.
    pub(super) fn count_servers(&mut self, hosts: u32, gpus: u32) -> Result<(), Invalid> {
        if hosts == 0 || !hosts.is_multiple_of(gpus) {
            return Err(Invalid::new(
                &["servers.gpus", "servers"],
                format!(
                    "the fabric has {hosts} hosts for GPUs, which do not make servers of {gpus}"
                ),
                "change `servers.gpus`, or the number of hosts or of storage hosts",
            ));
        }
        let count = hosts / gpus;
        let expected = format!("{count}, since the fabric has {hosts} hosts for GPUs, or unset");
        require(*self.count.get_or_insert(count) == count, "servers.count", &expected)
    }
}

impl ServerShape {
    /// Returns how many of a server's GPUs have a NIC.
    pub fn gpus_with_nics(self) -> u32 {
        self.gpus.min(self.nics)
    }

    /// Returns the NICs of the GPU at this `position` among all GPUs. Of GPUs that share a NIC, the
    /// first has it.
    pub fn nics_of(self, position: u32) -> u32 {
        if self.nics >= self.gpus {
            self.nics / self.gpus
        } else {
            position.is_multiple_of(self.gpus / self.nics).into()
        }
    }

    /// Groups `hosts` into servers and domains. The last domain may have fewer servers than the rest.
    pub fn group(self, hosts: &[NodeId], topology: Topology) -> Topology {
        let groups = |size: u32| hosts.chunks(size as usize).map(<[_]>::to_vec).collect();
        topology
            .with_servers(groups(self.gpus))
            .with_domains(groups(self.domain), self.scale_up)
            .with_pcie_rate(self.pcie_rate)
    }
}
