//! Small, awkward scenarios, each made from a seed.

pub mod buffer_settings;
pub mod combined;
pub mod everything;
mod faulty;
pub mod incasts;
pub mod odd_devices;
pub mod rails;
pub mod writes;

use std::ops::Range;

use fabric_model::schemes::AnyScheme;
use fabric_model::units::Duration;
use fastrand::Rng;

use crate::harness::TestDir;
pub use faulty::{
    AMPLE_BUFFER_KB, DRAWN_SCHEMES, least_from, load_with_limits, write_with_faults,
    write_with_faults_under,
};

const RATES: [&str; 5] = ["25Gbps", "56Gbps", "100Gbps", "100Gbps", "400Gbps"];
const DELAYS: [&str; 5] = ["700ns", "1us", "1us", "2500ns", "40us"];
const SHORT_DELAYS: [&str; 5] = ["0ns", "0ns", "5ns", "333ns", "1us"];
/// 3 is lossless and 1 is lossy.
const PRIORITIES: [u8; 3] = [3, 3, 1];
/// Besides the ring all-reduce that `loads` may add.
const COLLECTIVES: [(&str, &str); 6] = [
    ("all-reduce", "tree"),
    ("all-to-all", "direct"),
    ("all-reduce", "halving-doubling"),
    ("all-gather", "ring"),
    ("reduce-scatter", "halving-doubling"),
    ("reduce-scatter", "ring"),
];
/// Choices for each setting. Small limits bring pauses, and small headroom brings drops.
const SETTINGS: [(&str, &[&str]); 9] = [
    ("switch.queue_limit", &[r#""none""#, r#""20kB""#, r#""60kB""#]),
    ("switch.xoff", &[r#""none""#, r#""30kB""#]),
    ("switch.headroom", &[r#""auto""#, r#""auto""#, r#""9kB""#]),
    ("priorities.strict", &["[]", "[1, 6]", "[3]"]),
    ("pfc.quanta", &["65535", "4000"]),
    ("nic.reaction", &[r#""0ns""#, r#""700ns""#]),
    ("nic.qps", &["1", "2", r#""per-message""#]),
    ("nic.rto", &[r#""5ms""#, r#""500us""#]),
    ("dependencies.out_of_band_delay", &[r#""none""#, r#""none""#, r#""600ns""#, r#""30us""#]),
];

/// The seeds in the environment variable `name`, written as `100..200`, or else `default`.
pub fn seeds(name: &str, default: Range<u64>) -> Range<u64> {
    let Ok(seeds) = std::env::var(name) else { return default };
    let (first, end) = seeds.split_once("..").expect("a range such as 7..8");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Writes `scenario.toml`, and the files that it names, in `test_dir`. The caller picks the scheme.
pub fn write(test_dir: &TestDir, seed: u64) {
    let mut author = Author::new(test_dir, seed);
    let settings = author.settings();
    let (topology, islands) = author.topology(seed);
    test_dir.write("scenario.toml", settings + &author.tables(seed, &topology, &islands));
}

/// Hosts that can reach each other.
type Island = Range<usize>;

struct Author<'a> {
    test_dir: &'a TestDir,
    rng: Rng,
    delays: [&'static str; 5],
    /// Multiplies the size of every load.
    scale: u32,
    /// Whether some faults may be permanent.
    may_fail_for_ever: bool,
}

impl<'a> Author<'a> {
    fn new(test_dir: &'a TestDir, seed: u64) -> Self {
        // A short cable makes a window of nearly every event, so those scenarios get less to carry.
        let (delays, scale) = if seed % 4 == 3 { (SHORT_DELAYS, 1) } else { (DELAYS, 10) };
        Self { test_dir, rng: Rng::with_seed(seed), delays, scale, may_fail_for_ever: true }
    }

    fn topology(&mut self, shape: u64) -> (String, Vec<Island>) {
        match shape % 5 {
            0 => self.star(),
            1 => self.clos(2),
            2 => self.clos(3),
            3 => self.graph(1),
            _ => self.graph(2),
        }
    }

    /// All that follows the settings: paths, the topology and the loads.
    fn tables(&mut self, seed: u64, topology: &str, islands: &[Island]) -> String {
        let loads: String = islands.iter().map(|hosts| self.loads(hosts)).collect();
        let flows = self.flows(islands);
        let loads = loads + &self.collective(seed, &islands[0]);
        let (paths, loss) = (self.paths(), self.pick(&[0.0, 0.0, 0.002, 0.02]));
        format!("{paths}[topology]\nloss = {loss:?}\n{topology}{loads}{flows}")
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    fn delay(&mut self) -> &'static str {
        self.rng.choice(self.delays).unwrap()
    }

    fn choose(&mut self, settings: &[(&str, &[&str])]) -> String {
        settings.iter().map(|(key, choices)| format!("{key} = {}\n", self.pick(choices))).collect()
    }

    fn settings(&mut self) -> String {
        // The buffer holds the headroom of the longest, fastest cables.
        self.choose(&SETTINGS)
            + "switch.buffer = '256MB'\n\
               records = { queue_interval = '3us', queue_floor = '5kB' }\n"
    }

    /// A choice of paths with a recovery that suits it. Schemes that cannot be sprayed are not.
    fn paths(&mut self) -> String {
        let (balance, recovery) = self.pick(&[
            ("ecmp", "go-back-n"),
            ("ecmp", "selective-repeat"),
            ("flowlet", "go-back-n"),
            ("flowlet", "selective-repeat"),
            ("spray", "selective-repeat"),
        ]);
        let mut text = format!(
            "routing.balance = '{balance}'\nrouting.flowlet_gap = '3us'\nnic.recovery = '{recovery}'\n"
        );
        for scheme in AnyScheme::all() {
            if balance == "spray" && scheme.needs(Duration::ZERO).has_per_hop_telemetry() {
                text += &format!("scheme.{}.set.routing.balance = 'flowlet'\n", scheme.name());
            }
        }
        text
    }

    fn cable(&mut self, prefix: &str) -> String {
        let (rate, delay) = (self.pick(&RATES), self.delay());
        format!("{prefix}rate = '{rate}'\n{prefix}delay = '{delay}'\n")
    }

    fn star(&mut self) -> (String, Vec<Island>) {
        let hosts = self.rng.usize(4..10);
        let island = 0..hosts;
        (format!("kind = 'star'\nhosts = {hosts}\n{}", self.cable("")), vec![island])
    }

    fn clos(&mut self, tiers: usize) -> (String, Vec<Island>) {
        let pods = tiers - 1;
        let (per_leaf, leaves) = (self.rng.usize(2..4), 2 * pods);
        let per_pod = self.rng.usize(1..3);
        let mut text = format!(
            "kind = 'clos'\nhosts_per_leaf = {per_leaf}\nleaves = {leaves}\npods = {pods}\n\
             spines = {}\nleaf_uplinks = {}\n",
            per_pod * pods,
            per_pod * self.rng.usize(1..3),
        );
        text += &(self.cable("host_leaf.") + &self.cable("leaf_spine."));
        if tiers == 3 {
            text += &format!("core = 2\nspine_uplinks = 2\n{}", self.cable("spine_core."));
        }
        let island = 0..per_leaf * leaves;
        (text, vec![island])
    }

    /// Switches in a tree with extra and parallel links, and hosts with one link or two.
    fn graph(&mut self, islands: usize) -> (String, Vec<Island>) {
        let (hosts, switches) = (self.rng.usize(4..7), self.rng.usize(2..6));
        let (first_switch, nodes) = (islands * hosts, islands * (hosts + switches));
        let islands: Vec<_> = (0..islands).map(|n| n * hosts..(n + 1) * hosts).collect();
        let mut links = Vec::new();
        for (first, island) in (first_switch..).step_by(switches).zip(&islands) {
            for switch in first + 1..first + switches {
                links.extend((0..self.rng.usize(1..4)).map(|_| (switch, first..switch)));
            }
            for host in island.clone() {
                links.extend((0..self.pick(&[1, 1, 2])).map(|_| (host, first..first + switches)));
            }
        }
        (self.topology_file(first_switch..nodes, links), islands)
    }

    /// Joins each node in `links` to one of its peers.
    fn topology_file(
        &mut self,
        switches: Range<usize>,
        links: Vec<(usize, Range<usize>)>,
    ) -> String {
        let ids: String = switches.clone().map(|id| format!("{id} ")).collect();
        let mut file = format!("{} {} {}\n{ids}\n", switches.end, switches.len(), links.len());
        for (node, peers) in links {
            let (peer, rate, delay) = (self.rng.usize(peers), self.pick(&RATES), self.delay());
            file += &format!("{node} {peer} {rate} {delay} 0\n");
        }
        self.test_dir.write("topology.txt", file);
        "kind = 'file'\nfile = 'topology.txt'\n".to_owned()
    }

    fn loads(&mut self, hosts: &Island) -> String {
        let (first, last) = (hosts.start, hosts.end - 1);
        let training = format!(
            "[[training]]\nranks = '{first}-{last}'\nbytes = '{}B'\niterations = 2\ncompute = '7us'\n",
            self.rng.u32(100..8_000) * self.scale,
        );
        let reads = format!(
            "[[reads]]\nclients = '{first}'\nservers = '{}-{last}'\nbytes = '{}B'\ncount = 2\n\
             within = '20us'\n",
            first + 1,
            self.rng.u32(2_000..10_000) * self.scale,
        );
        let background = format!(
            "[[background]]\nhosts = '{first}-{last}'\nload = 0.3\nduration = '{}us'\n\
             sizes = [['1B', 0], ['5kB', 70], ['60kB', 100]]\n",
            2 * self.scale,
        );
        let mut text = String::new();
        for load in [training, reads, background] {
            if self.rng.u8(..3) > 0 {
                text += &format!("{load}priority = {}\n", self.pick(&PRIORITIES));
            }
        }
        text
    }

    /// The seeds take the kinds in turn.
    fn collective(&mut self, seed: u64, hosts: &Island) -> String {
        let (collective, algorithm) = COLLECTIVES[seed as usize % COLLECTIVES.len()];
        let ranks = if algorithm == "halving-doubling" { 4 } else { hosts.len() };
        format!(
            "[[training]]\ncollective = '{collective}'\nalgorithm = '{algorithm}'\n\
             ranks = '{}-{}'\nchannels = {}\nchunk = '5kB'\nbytes = ['3B', '{}B']\n\
             stragglers = {{ ranks = 2, jitter = '9us' }}\n",
            hosts.end - ranks,
            hosts.end - 1,
            self.rng.u8(1..4),
            self.rng.u32(100..4_000) * self.scale,
        )
    }

    /// Flows that wait for nothing, for a delivery at their own source, or for one anywhere.
    fn flows(&mut self, islands: &[Island]) -> String {
        let mut file = "id,src,dst,bytes,start_ns,priority,after\n".to_owned();
        let mut receivers = Vec::<usize>::new();
        for id in 0..self.rng.usize(5..25) {
            let after: Vec<_> = (0..id).filter(|_| self.rng.usize(..id + 1) == 0).collect();
            let src = match after.first() {
                Some(&earlier) if self.rng.bool() => receivers[earlier],
                _ => self.rng.usize(..islands[islands.len() - 1].end),
            };
            let island = islands.iter().find(|island| island.contains(&src)).unwrap();
            let others: Vec<_> = island.clone().filter(|&host| host != src).collect();
            let (dst, priority) = (self.pick(&others), self.pick(&PRIORITIES));
            let bytes = self.pick(&[1, 4096, 4097, 3_000 * self.scale, 15_000 * self.scale]);
            // Equal starts make ties, and one is on a stop of the engine.
            let start_ns = self.pick(&[0, 0, 0, 1, 3_000, 100_000, 50_000_000]);
            let after: Vec<_> = after.iter().map(usize::to_string).collect();
            file +=
                &format!("{id},{src},{dst},{bytes},{start_ns},{priority},{}\n", after.join(" "));
            receivers.push(dst);
        }
        self.test_dir.write("flows.csv", file);
        "[[flows]]\nfile = 'flows.csv'\n".to_owned()
    }
}
