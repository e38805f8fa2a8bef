//! NCCL's environment variables, and the hosts on which each job's ranks were simulated.

use fabric_model::Fabric;
use fabric_model::ids::Priority;
use fabric_model::settings::{Balance, CollectiveSchedule, NcclAlgorithm, NcclSettings, QpTimers};
use fabric_model::workload::{Algorithm, Call, LoadKind, Operation};
use itertools::Itertools;

use super::{Export, File, cabling, nic};
use crate::classes::{self, jobs};
use crate::rounding::timeout_exponent;

/// The most that `NCCL_IB_QPS_PER_CONNECTION` may be.
pub(super) const MAX_QPS: usize = 128;

/// Returns how many QPs a connection has on each port of a NIC.
pub(super) fn qps_per_port(fabric: &Fabric) -> usize {
    let (nccl, nic) = (&fabric.settings.nccl, &fabric.settings.nic);
    let ports = nic.visible_ports(nic::port_count(fabric));
    match nccl.schedule {
        CollectiveSchedule::Nccl => nccl.qps(nic, ports) / ports,
        _ => usize::from(nic.qps.per_pair()).div_ceil(ports),
    }
}

/// Returns `nccl.env` for a shell, the same as `nccl.conf` for NCCL itself,
/// and another file for each further priority that a job has.
pub(super) fn files(export: &Export) -> Vec<File> {
    let fabric = &export.experiment.fabric;
    let mut priorities = Vec::from_iter(jobs(fabric).map(|job| job.priority).unique());
    if priorities.is_empty() {
        priorities.extend(classes::of_data(&export.experiment).iter().next());
    }
    let file = |path: String, priority: Priority| {
        let heading = export.heading(&format!("NCCL's variables for jobs on priority {priority}"));
        // A shell would end an assignment at a semicolon, but NCCL would keep quotes in the value.
        let line =
            |(name, value): (&str, String)| match path.ends_with(".env") && value.contains(';') {
                true => format!("NCCL_{name}=\"{value}\""),
                false => format!("NCCL_{name}={value}"),
            };
        let lines = heading.into_iter().chain(variables(fabric, priority).into_iter().map(line));
        File::of_lines(&path, &Vec::from_iter(lines))
    };
    let first = ["nccl.env", "nccl.conf"].map(|path| file(path.to_owned(), priorities[0]));
    let further = priorities[1..].iter().map(|&it| file(format!("nccl-priority-{it}.env"), it));
    first.into_iter().chain(further).chain(ranks(export)).collect()
}

fn variables(fabric: &Fabric, priority: Priority) -> Vec<(&'static str, String)> {
    let settings = &fabric.settings;
    let nccl = &settings.nccl;
    let follows_nccl = nccl.schedule == CollectiveSchedule::Nccl;
    // The other schedules split every transfer among all its QPs.
    let splits = nccl.ib_split_data_on_qps || !follows_nccl;
    // Rounding has given every job that follows NCCL a count of tries. Any other gets NCCL's defaults.
    let (rto, retries) = match settings.job_timers() {
        QpTimers { rto, counts_tries: true, .. } => (rto, nccl.ib_retry_cnt),
        _ => (NcclSettings::DEFAULT_RTO, None),
    };
    let mut all = vec![
        ("IB_TC", classes::traffic_class_byte(priority).to_string()),
        ("IB_QPS_PER_CONNECTION", qps_per_port(fabric).min(MAX_QPS).to_string()),
        ("IB_SPLIT_DATA_ON_QPS", u8::from(splits).to_string()),
        ("IB_TIMEOUT", timeout_exponent(rto).to_string()),
        ("IB_RETRY_CNT", retries.unwrap_or(NcclSettings::MAX_RETRIES).to_string()),
        ("PXN_DISABLE", u8::from(nccl.pxn_disable).to_string()),
    ];
    if settings.routing.balance == Balance::AdaptivePacket {
        all.push(("IB_ADAPTIVE_ROUTING", "1".to_owned()));
    }
    if follows_nccl {
        all.extend(nccl.nvls_enable.map(|it| ("NVLS_ENABLE", u8::from(it).to_string())));
        // NCCL's defaults depend on the GPU, so only what the scenario changes is forced.
        let usual = overrides(&NcclSettings::default());
        all.extend(
            overrides(&with_choices_of_jobs(fabric, priority))
                .into_iter()
                .filter(|variable| !usual.contains(variable)),
        );
    }
    all
}

/// Iterates over the calls of the `[[training]]` tables, each of which may overrule NCCL's tuner.
pub(super) fn training_calls(fabric: &Fabric) -> impl Iterator<Item = (Priority, &Call)> {
    jobs(fabric).flat_map(|job| {
        let plans = match &job.kind {
            LoadKind::Collective(collective) => collective.plans(),
            _ => &[],
        };
        plans.iter().map(|plan| (job.priority, plan.call()))
    })
}

/// Returns NCCL's settings, with the algorithm and the channels that all jobs on `priority` ask for.
pub(super) fn with_choices_of_jobs(fabric: &Fabric, priority: Priority) -> NcclSettings {
    let mut nccl = fabric.settings.nccl.clone();
    // A job of programs leaves every choice to the tuner, so no variable may force one.
    if jobs(fabric).any(|job| job.priority == priority && matches!(job.kind, LoadKind::Job(_))) {
        return nccl;
    }
    let calls = || training_calls(fabric).filter(|it| it.0 == priority).map(|it| it.1);
    let all_reduces = calls().filter(|call| call.operation == Operation::AllReduce);
    if let Ok(Some(algorithm)) = all_reduces.map(|call| call.algorithm).all_equal_value() {
        nccl.algo = of_nccl(algorithm).or(nccl.algo);
    }
    if let Ok(Some(channels)) = calls().map(|call| call.channels).all_equal_value() {
        (nccl.min_nchannels, nccl.max_nchannels) = (channels, channels);
    }
    nccl
}

/// Returns `algorithm` as `NCCL_ALGO` can name it, if it can.
pub(super) fn of_nccl(algorithm: Algorithm) -> Option<NcclAlgorithm> {
    match algorithm {
        Algorithm::Ring => Some(NcclAlgorithm::Ring),
        Algorithm::Tree => Some(NcclAlgorithm::Tree),
        Algorithm::HalvingDoubling | Algorithm::Direct | Algorithm::Nvls => None,
    }
}

/// Returns the variables that override the choices of NCCL's tuner.
fn overrides(nccl: &NcclSettings) -> Vec<(&'static str, String)> {
    let mut all = vec![
        ("MIN_NCHANNELS", nccl.min_nchannels.to_string()),
        ("MAX_NCHANNELS", nccl.max_nchannels.to_string()),
        ("BUFFSIZE", nccl.buffsize.0.to_string()),
        ("LL_BUFFSIZE", nccl.ll_buffsize.0.to_string()),
        ("LL128_BUFFSIZE", nccl.ll128_buffsize.0.to_string()),
        ("P2P_NET_CHUNKSIZE", nccl.p2p_net_chunksize.0.to_string()),
    ];
    all.extend(nccl.nchannels_per_net_peer.map(|it| ("NCHANNELS_PER_NET_PEER", it.to_string())));
    // Only an all-reduce has a tree. NCCL has let the variable name one collective since 2.24.
    all.extend(nccl.algo.map(|algorithm| match algorithm {
        NcclAlgorithm::Ring => ("ALGO", "allreduce:ring".to_owned()),
        NcclAlgorithm::Tree => ("ALGO", "allreduce:tree".to_owned()),
    }));
    all.extend(nccl.proto.map(|protocols| ("PROTO", protocols.to_string())));
    let fifo_class = nccl.ib_fifo_priority.map(classes::traffic_class_byte);
    all.extend(fifo_class.map(|class| ("IB_FIFO_TC", class.to_string())));
    all
}

/// Lists the host of every rank, if there are jobs. No variable places a job, so this is for its scheduler.
fn ranks(export: &Export) -> Option<File> {
    let (fabric, tags) = (&export.experiment.fabric, &export.experiment.tags);
    jobs(fabric).next()?;
    let rows = jobs(fabric).enumerate().flat_map(|(number, job)| {
        job.hosts.iter().enumerate().map(move |(rank, &host)| {
            let (tag, host) = (&tags[job.tag.0 as usize], fabric.topology.name(host));
            [
                number.to_string(),
                tag.clone(),
                job.priority.to_string(),
                rank.to_string(),
                host.to_string(),
            ]
        })
    });
    Some(cabling::csv("ranks.csv", ["job", "tag", "priority", "rank", "host"], rows))
}
