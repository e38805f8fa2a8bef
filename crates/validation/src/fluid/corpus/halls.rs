//! Draws the halls of a corpus, in sets. Two sets of 20 light halls are followed by two of 6 heavy ones, and so on.
//!
//! The traits that matter most, such as the fabric and the fault, are dealt from a shuffled deck, so that every set
//! has each of them equally often. The rest is drawn for each hall.
//!
//! A packet run costs in proportion to the bytes on the network. So each hall gets a number of bytes, and its models,
//! buffers and reads are sized to send about that many.

use std::path::Path;

use fabric_model::random::Random;

use crate::Error;
use crate::fluid::draw::{Dice, VARIANTS, is_accepted};

/// The choices in which light and heavy sets differ.
struct Weight {
    /// How many servers of 8 GPUs each hall has. The largest come first, so that their runs start first.
    servers: &'static [u64],
    /// About how many GB the loads of each of those halls send over the network. They set what a set costs.
    gigabytes: &'static [f64],
    schemes: &'static [&'static [&'static str]],
    hardware: &'static [(&'static str, u64, &'static str)],
    timeouts: &'static [&'static str],
    faults: &'static [Fault],
    /// The loads last one of these times as long as the NICs need for their bytes.
    idleness: [f64; 3],
}

const LIGHT: Weight = Weight {
    servers: &[128, 96, 64, 64, 64, 48, 48, 32, 32, 32, 32, 32, 24, 24, 24, 16, 16, 16, 16, 16],
    gigabytes: &[
        206.8, 171.6, 136.4, 70.0, 70.0, 60.0, 60.0, 50.0, 50.0, 50.0, 50.0, 50.0, 45.0, 45.0,
        45.0, 40.0, 40.0, 40.0, 40.0, 80.0,
    ],
    schemes: &PAIRS_OF_SCHEMES,
    hardware: &HARDWARE,
    timeouts: &TIMEOUTS,
    faults: &FAULTS,
    idleness: [4.0, 6.0, 10.0],
};

/// These halls send about ten times as much for each server, mostly over slower links, so their congestion lasts. They
/// keep NCCL's timeout of 4.3 s, and their faults tend to make a job wait for it.
const HEAVY: Weight = Weight {
    servers: &[32, 24, 16, 16, 16, 16],
    gigabytes: &[600.0, 500.0, 450.0, 450.0, 450.0, 450.0],
    schemes: &[&["dcqcn"], &["hpcc"], &["dcqcn"], &["sprayed"], &["dcqcn"], &["trimmed"]],
    hardware: HARDWARE.split_at(6).0,
    timeouts: &[""],
    faults: &[
        Fault::None,
        Fault::None,
        Fault::SeveralLinksDown,
        Fault::FlappingLink,
        Fault::SpineCrash,
        Fault::HostCutOff,
    ],
    idleness: [2.0, 3.0, 4.0],
};

/// Dealt to 20 halls, these give each scheme to 10.
const PAIRS_OF_SCHEMES: [&[&str]; 6] = [
    &["dcqcn", "hpcc"],
    &["sprayed", "trimmed"],
    &["dcqcn", "sprayed"],
    &["hpcc", "trimmed"],
    &["dcqcn", "trimmed"],
    &["hpcc", "sprayed"],
];

/// A GPU, the rate of its NIC in Gb/s, and a switch chip of its time.
const HARDWARE: [(&str, u64, &str); 10] = [
    ("a100", 100, "spectrum-2"),
    ("a100", 200, "tomahawk-3"),
    ("a100", 200, "spectrum-3"),
    ("h800", 400, "tomahawk-4"),
    ("h100", 400, "tomahawk-4"),
    ("h100", 400, "tomahawk-5"),
    ("h200", 400, "spectrum-4"),
    ("b200", 800, "tomahawk-5"),
    ("b200", 800, "spectrum-4"),
    ("b200", 800, "tomahawk-6"),
];

/// The keys of a `[topology]`, and how many planes share each NIC.
const FABRICS: [(&str, u64); 10] = [
    ("kind = \"rail-optimised\"", 1),
    ("kind = \"rail-optimised\"\noversubscription = 2", 1),
    ("kind = \"rail-optimised\"\npods = 2\nspine_oversubscription = 2", 1),
    ("kind = \"rail-optimised\"\npods = 2\nspine_oversubscription = 4", 1),
    ("kind = \"rail-optimised\"\nrails = 1", 1),
    ("kind = \"rail-optimised\"\nrails = 1\noversubscription = 4", 1),
    ("kind = \"rail-only\"", 1),
    ("kind = \"multi-plane\"\nplanes = 2\noversubscription = 2", 2),
    ("kind = \"multi-plane\"\nplanes = 2\npods = 2\nspine_oversubscription = 2", 2),
    ("kind = \"multi-plane\"\nplanes = 4", 4),
];

const PLACEMENTS: [&str; 5] = [
    "placement = \"packed\"",
    "placement = \"scheduler\"\nfragmentation = 0.1",
    "placement = \"scheduler\"\nfragmentation = 0.3",
    "placement = \"random\"",
    "placement = \"random\"",
];

/// Half of the halls keep the default timeouts: 4.3 s for collectives, and 67 ms for the rest.
const TIMEOUTS: [&str; 4] = ["", "", "nic.rto = \"4ms\"\n", "nccl.rto = \"67ms\"\n"];

#[derive(Clone, Copy)]
enum Fault {
    None,
    LinkDown,
    LinkLost,
    SeveralLinksDown,
    FlappingLink,
    SpineCrash,
    HostCutOff,
    SlowLink,
    BitErrors,
}

const FAULTS: [Fault; 10] = [
    Fault::None,
    Fault::None,
    Fault::LinkDown,
    Fault::LinkLost,
    Fault::SeveralLinksDown,
    Fault::FlappingLink,
    Fault::SpineCrash,
    Fault::HostCutOff,
    Fault::SlowLink,
    Fault::BitErrors,
];

/// DCQCN's rates are still low 80 ms after congestion, so a hall lasts at least twice that.
const MIN_DURATION_MS: f64 = 160.0;

const MEBIBYTE: f64 = (1 << 20) as f64;

/// Writes the halls of one `set`, counted from 1, to the `folder`. A file that is already there is kept.
pub fn draw(folder: &Path, set: u64) -> Result<(), Error> {
    fabric_durable::create_dir_all(folder).map_err(|it| Error::Write(folder.to_owned(), it))?;
    for index in 0..Weight::of(set).servers.len() {
        let number = (set - 1) * LIGHT.servers.len() as u64 + index as u64 + 1;
        let path = folder.join(format!("hall-{number:02}.toml"));
        if !path.exists() {
            let toml = Hall::new(set, index, number).toml();
            fabric_durable::write_new(&path, toml.as_bytes())
                .map_err(|it| Error::Write(path, it))?;
        }
    }
    Ok(())
}

impl Weight {
    fn of(set: u64) -> &'static Self {
        if (set - 1) % 4 < 2 { &LIGHT } else { &HEAVY }
    }
}

struct Hall {
    set: u64,
    weight: &'static Weight,
    /// Its place in the set.
    index: usize,
    number: u64,
    dice: Dice,
    servers: u64,
    /// The rate of one port.
    gbps: u64,
    /// About how many bytes all the loads send over the network.
    bytes: f64,
    /// About how long the loads last.
    duration_ms: f64,
}

impl Hall {
    fn new(set: u64, index: usize, number: u64) -> Self {
        let (dice, weight) = (Dice(Random::new(number, "hall", 0)), Weight::of(set));
        let (servers, bytes) = (weight.servers[index], weight.gigabytes[index] * 1e9);
        Self { set, weight, index, number, dice, servers, gbps: 0, bytes, duration_ms: 0.0 }
    }

    /// Returns this hall's card from a deck that repeats the `choices`, and is shuffled for each set and `purpose`.
    fn deal<T: Copy>(&self, purpose: &str, choices: &[T]) -> T {
        let cards = self.weight.servers.len().max(choices.len());
        let mut deck = Vec::from_iter(choices.iter().cycle().take(cards));
        Random::new(self.set, purpose, 0).shuffle(&mut deck);
        *deck[self.index]
    }

    fn toml(mut self) -> String {
        let mut toml = self.accepted("", Self::without_faults);
        let fault = self.deal("fault", self.weight.faults);
        let count = match fault {
            Fault::None => 0,
            Fault::SeveralLinksDown => 6,
            _ => 1,
        };
        for _ in 0..count {
            toml = self.accepted(&toml, |hall| hall.fault(fault));
        }
        toml
    }

    /// Returns the `start` of a scenario with more tables, which are drawn again for as long as it is refused.
    fn accepted(&mut self, start: &str, more: impl Fn(&mut Self) -> String) -> String {
        let mut drawn = (0..1000).map(|_| start.to_owned() + &more(self));
        drawn.find(|it| is_accepted(it)).expect("every hall has choices that fit together")
    }

    fn without_faults(&mut self) -> String {
        let (gpu, nic_gbps, chip) = self.deal("hardware", self.weight.hardware);
        let (fabric, planes) = self.deal("fabric", &FABRICS);
        self.gbps = nic_gbps / planes;
        let busy_ms = self.bytes / self.servers as f64 / nic_gbps as f64 / 1e6;
        let least_ms = MIN_DURATION_MS * self.dice.one_of([1.0, 1.0, 1.25, 1.75]);
        self.duration_ms = (busy_ms * self.dice.one_of(self.weight.idleness)).max(least_ms);

        let (number, servers) = (self.number, self.servers);
        let storage_hosts = (servers / self.dice.one_of([2, 4])).clamp(8, 48);
        let has_checkpoint = self.deal("checkpoint", &[true, true, true, false]);
        let has_experts = self.deal("experts", &[true, true, true, true, false]);
        let mut toml = format!(
            "# Drawn by `fabric-bench validate corpus --draw {}`. The requirements only name the figures to compare.\n\n\
             name = \"hall-{number:02}\"\nschemes = {:?}\nseed = {number}\n\n\
             servers = {{ count = {servers}, gpus = 8, gpu = \"{gpu}\" }}\n\
             storage = {{ hosts = {storage_hosts}, attach = \"{}\" }}\n\
             switch.preset = \"{chip}\"\nwatchdog.bound = \"{}ms\"\n{}{}\n[requirements]\n\
             dense.iteration_time = \"under 100s\"\n{}{}\
             finetune.bus_bandwidth = \"over 1MB/s\"\nresearch.bus_bandwidth = \"over 1MB/s\"\n\
             loader.read_p99 = \"under 100s\"\ncache.paused_share = \"at most 100%\"\n\
             overflow = \"none\"\ndeadlocks = \"none\"\nundelivered = \"none\"\n{VARIANTS}",
            self.set,
            self.deal("schemes", self.weight.schemes),
            self.dice.one_of(["own-leaves", "own-leaves", "shared-leaves", "own-network"]),
            self.dice.one_of([25, 100]),
            self.deal("timeouts", self.weight.timeouts),
            self.dice.one_of(["", "", "", "nccl.ib_qps_per_connection = 4\n"]),
            if has_checkpoint { "dense-checkpoint.write_max = \"under 100s\"\n" } else { "" },
            if has_experts { "experts.iteration_time = \"under 100s\"\n" } else { "" },
        );
        toml += &self.topology(fabric);

        // The dense job gets what the other loads leave.
        let expert_servers = if has_experts { servers / 16 * 4 } else { 0 };
        let (finetune_servers, research_servers) =
            ((servers / 8).max(3), (servers / 32).max(1) * 2);
        let cache_servers = (servers / 32).max(2);
        let others = expert_servers + finetune_servers + research_servers + cache_servers;
        let dense_servers = (servers - others) / 2 * 2;
        let iterations = if dense_servers > 16 { 1 } else { self.dice.one_of([1, 2, 3]) };
        toml += &self.dense(dense_servers, iterations, if has_experts { 0.35 } else { 0.65 });
        if has_checkpoint {
            toml += &self.checkpoint(iterations, 0.1);
        }
        if has_experts {
            toml += &self.experts(expert_servers, 0.3);
        }
        toml += &self.finetune(finetune_servers, 0.08);
        toml += &self.research(research_servers, 0.04);
        // Where no switch joins the rails, hosts that all talk to each other must be on one.
        let cache_hosts = if fabric.contains("rail-only") { 1 } else { 8 } * cache_servers;
        toml += &self.cache(cache_hosts, 0.05);
        toml + &self.loader(storage_hosts, 0.08)
    }

    /// Returns one of the `choices` that `fits`. At least one must.
    fn one_that<const N: usize>(&mut self, choices: [u64; N], fits: impl Fn(u64) -> bool) -> u64 {
        let choices = Vec::from_iter(choices.into_iter().filter(|&it| fits(it)));
        choices[self.dice.0.below(choices.len())]
    }

    fn topology(&mut self, fabric: &str) -> String {
        let servers = self.servers;
        let servers_per_leaf = match fabric.contains("rails = 1") {
            true => self.dice.one_of([2, 4]),
            false => self.one_that([8, 12, 16, 32], |it| servers.is_multiple_of(2 * it)),
        };
        let core = if fabric.contains("pods") { "spine_core.length = \"150m-300m\"\n" } else { "" };
        format!(
            "\n[topology]\n{fabric}\nrate = \"{}Gbps\"\nservers_per_leaf = {servers_per_leaf}\n\
             host_leaf.length = \"{}\"\nleaf_spine.length = \"{}\"\n{core}",
            self.gbps,
            self.dice.one_of(["3m", "10m", "30m"]),
            self.dice.one_of(["20m", "30m-80m", "50m-150m"]),
        )
    }

    /// Returns the keys that make an iteration of so many forward `passes` through a layer compute for its part of
    /// the hall's duration. A backward pass takes twice as long.
    fn compute(&mut self, iterations: u64, passes: u64) -> String {
        let forward_us = 800.0 * self.duration_ms / (3 * iterations * passes) as f64;
        let mut keys =
            format!("compute = {{ forward = \"{forward_us:.0}us\", optimiser = \"2ms\" }}\n");
        if self.dice.one_of([true, false]) {
            let jitter_us = 30.0 * self.duration_ms / iterations as f64;
            keys += &format!("stragglers = {{ ranks = 2, jitter = \"{jitter_us:.0}us\" }}\n");
        }
        keys
    }

    // Each of the loads below is sized to send the `share` of the hall's bytes.

    fn dense(&mut self, servers: u64, iterations: u64, share: f64) -> String {
        let pipeline = self.one_that([1, 2, 3, 4], |it| servers.is_multiple_of(it) && servers > it);
        let sharding = self.dice.one_of(["optimiser", "optimiser", "none", "full"]);
        let micro_batches = if sharding == "full" { 2 } else { 2 * pipeline };
        // A tensor group is one server, so each copy of the model but one sends this much for each parameter.
        let bytes_per_parameter = match sharding {
            "optimiser" => 6,
            "none" => 8,
            _ => 8 * micro_batches,
        };
        let sent = bytes_per_parameter * (servers / pipeline - 1) * iterations;
        format!(
            "\n[[jobs]]\ntag = \"dense\"\nranks = {}\n{}\niterations = {iterations}\n\
             model = {{ parameters = {:.3}e9, layers = 12, hidden = 2048, sequence = 4096 }}\n\
             parallelism = {{ tensor = 8, pipeline = {pipeline}, micro_batches = {micro_batches}, \
             sharding = \"{sharding}\" }}\n{}",
            8 * servers,
            self.deal("placement", &PLACEMENTS),
            share * self.bytes / sent as f64 / 1e9,
            self.compute(iterations, 12 / pipeline * (micro_batches + pipeline - 1)),
        )
    }

    /// Returns a key for the table of a job of so many `iterations`.
    fn checkpoint(&mut self, iterations: u64, share: f64) -> String {
        let replicas = self.dice.one_of([1, 1, 2]);
        format!(
            "checkpoint = {{ blocking = {}, bytes = \"{:.1}GB\", replicas = {replicas} }}\n",
            self.dice.one_of([false, false, true]),
            share * self.bytes / (iterations * replicas) as f64 / 1e9,
        )
    }

    fn experts(&mut self, servers: u64, share: f64) -> String {
        let ranks = 8 * servers;
        let expert = self.one_that([16, 32, 64], |it| ranks.is_multiple_of(it));
        let pipeline = self.one_that([1, 2], |it| (ranks / expert).is_multiple_of(it));
        let (copies, per_token) = (ranks / pipeline, self.dice.one_of([2, 4, 8]));
        // A rank has 16 all-to-alls, for two layers and two micro-batches. They get three quarters of the bytes.
        let bytes_per_token = ranks * 16 * per_token * 2 * 4096 * (expert - 8) / expert;
        let tokens = 0.75 * share * self.bytes / bytes_per_token as f64;
        // The experts have 20 times the other parameters, whose ring crosses the network once for each server.
        let bytes_per_parameter = 6 * (20 * (copies / expert - 1) + copies / 8);
        let parameters = 0.25 * share * self.bytes / bytes_per_parameter as f64 / 1e9;
        format!(
            "\n[[jobs]]\ntag = \"experts\"\nranks = {ranks}\n{}\nstart = \"{:.0}ms\"\n\
             model = {{ parameters = {:.3}e9, layers = {}, hidden = 4096, sequence = {}, experts = 128, \
             experts_per_token = {per_token}, expert_parameters = {:.3}e9 }}\n\
             parallelism = {{ pipeline = {pipeline}, expert = {expert}, micro_batches = 2, \
             sharding = \"optimiser\" }}\n{}{}",
            self.deal("placement", &PLACEMENTS),
            self.duration_ms * self.dice.one_of([0.0, 0.05, 0.2]),
            21.0 * parameters,
            2 * pipeline,
            (tokens as u64).next_multiple_of(32),
            20.0 * parameters,
            self.dice.one_of([
                "",
                "",
                "routing = { dispatch_bits = 8, once_per_server = true }\n",
                "routing = { imbalance = 1.5 }\n",
            ]),
            self.compute(1, 2 * (pipeline + 1)),
        )
    }

    fn finetune(&mut self, servers: u64, share: f64) -> String {
        let jobs = self.one_that([1, 2], |it| servers / it >= 3);
        let (ranks, iterations) = (servers / jobs * 8, self.dice.one_of([4, 8]));
        // How many times the buffer crosses the network, for each server.
        let (keys, crossings) = self.dice.one_of([
            ("", 2.0),
            ("algorithm = \"tree\"\n", 2.0),
            ("collective = \"all-gather\"\n", 1.0),
            ("collective = \"all-to-all\"\n", 6.0),
        ]);
        format!(
            "\n[[training]]\ntag = \"finetune\"\njobs = {jobs}\nranks = {ranks}\n{}\n{keys}bytes = \"{:.0}MiB\"\n\
             iterations = {iterations}\ncompute = \"{:.0}ms\"\n",
            self.deal("placement", &PLACEMENTS),
            share * self.bytes / crossings / (servers * iterations) as f64 / MEBIBYTE,
            self.duration_ms / iterations as f64,
        )
    }

    fn research(&mut self, servers: u64, share: f64) -> String {
        let iterations = self.dice.one_of([6, 12]);
        format!(
            "\n[[training]]\ntag = \"research\"\njobs = {}\nranks = 16\nplacement = \"random\"\nbytes = \"{:.0}MiB\"\n\
             iterations = {iterations}\ncompute = \"{:.0}ms\"\nstart = \"5ms\"\n",
            servers / 2,
            share * self.bytes / (2 * servers * iterations) as f64 / MEBIBYTE,
            self.duration_ms / iterations as f64,
        )
    }

    fn cache(&mut self, hosts: u64, share: f64) -> String {
        let nic_gbps = self.deal("hardware", self.weight.hardware).1;
        let capacity = (hosts * nic_gbps) as f64 / 8.0 * 1e6 * self.duration_ms;
        format!(
            "\n[[background]]\ntag = \"cache\"\nhosts = {hosts}\nplacement = \"scheduler\"\nsizes = {}\n\
             load = {:.3}\nduration = \"{:.0}ms\"\n",
            self.dice.one_of([
                r#"[["1MB", 0], ["16MB", 70], ["256MB", 100]]"#,
                r#"[["64kB", 0], ["1MB", 60], ["32MB", 100]]"#,
            ]),
            (share * self.bytes / capacity).min(0.3),
            self.duration_ms,
        )
    }

    fn loader(&mut self, storage_hosts: u64, share: f64) -> String {
        let fan_in =
            self.one_that([4, 8, 16, 32], |it| it <= storage_hosts && 4 * it > storage_hosts);
        let kibibytes = self.dice.one_of([128, 256, 1024, 2048]).min(32 * 1024 / fan_in);
        format!(
            "\n[[reads]]\ntag = \"loader\"\nservers = \"storage\"\nclients = {}\nzipf = {:.1}\nfan_in = {fan_in}\n\
             bytes = \"{kibibytes}KiB\"\ncount = {:.0}\nwithin = \"{:.0}ms\"\n",
            self.servers * self.dice.one_of([1, 2]),
            self.dice.one_of([0.0, 0.8, 1.2]),
            share * self.bytes / (fan_in * kibibytes * 1024) as f64,
            self.duration_ms,
        )
    }

    /// Returns one `[[faults]]` table, whose nodes need not exist or be neighbours.
    fn fault(&mut self, fault: Fault) -> String {
        let servers = self.servers as usize;
        let (leaf, spine) = (self.dice.0.below(2 * servers), self.dice.0.below(32));
        let uplink = format!("a = \"leaf-{leaf}\"\nb = \"spine-{spine}\"");
        let lasting = format!("for = \"{:.0}ms\"", self.duration_ms * self.dice.one_of([0.2, 0.4]));
        let (kind, keys) = match fault {
            Fault::None | Fault::LinkDown | Fault::SeveralLinksDown => {
                ("link_down", format!("{uplink}\n{lasting}"))
            }
            Fault::LinkLost => ("link_down", uplink),
            Fault::FlappingLink => {
                let every_ms = self.duration_ms / 10.0;
                (
                    "link_down",
                    format!("{uplink}\nfor = \"5ms\"\ntimes = 6\nevery = \"{every_ms:.0}ms\""),
                )
            }
            Fault::SpineCrash => ("crash", format!("a = \"spine-{spine}\"\n{lasting}")),
            Fault::HostCutOff => {
                let (server, nic) = (self.dice.0.below(servers), self.dice.0.below(8));
                ("isolate", format!("a = \"server-{server}/nic-{nic}\"\n{lasting}"))
            }
            Fault::SlowLink => {
                ("slow_link", format!("{uplink}\nrate = \"{}Mbps\"", 250 * self.gbps))
            }
            Fault::BitErrors => ("bit_errors", format!("{uplink}\nber = 1e-9\n{lasting}")),
        };
        let at_us = 1000.0 * self.duration_ms * 0.4 * self.dice.0.unit();
        format!("\n[[faults]]\nkind = \"{kind}\"\n{keys}\nat = \"{at_us:.0}us\"\n")
    }
}
