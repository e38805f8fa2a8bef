//! Draws small scenarios that mix one or two loads of any kind, on any kind of fabric and under any scheme.
//!
//! They last for about a millisecond, so luck decides much in them. They are as hard on the estimates as a scenario can be.

use std::collections::BTreeSet;

use super::draw::Dice;
use super::varied;

/// The scenarios have so many hosts, or GPUs.
const HOSTS: usize = 32;

/// Returns a scheme, and the text of a scenario without its name, scheme and seed. It may be refused.
pub(super) fn draw(dice: &mut Dice) -> (&'static str, String) {
    let (mut text, has_servers) = fabric(dice);
    let mut required = BTreeSet::from(["peak_queue = 'under 1GB'", "last_delivery = 'under 100s'"]);
    let mut tables = String::new();
    for place in 0..dice.one_of([1, 2]) {
        // The ranks of a job fill whole servers. Elsewhere, loads share hosts at random.
        let mut hosts = Vec::from_iter(0..HOSTS);
        match has_servers {
            true => hosts.rotate_left(place * HOSTS / 2),
            false => dice.0.shuffle(&mut hosts),
        }
        let storage = if has_servers { "storage".to_owned() } else { listed(&hosts[4..16]) };
        let (table, requirement) = load(dice, &hosts[..HOSTS / 2], &storage);
        tables += &format!("{table}tag = 'load{place}'\n");
        required.insert(requirement);
    }
    text += &format!("requirements = {{ {} }}\n", Vec::from_iter(required).join(", "));
    text += dice.one_of(["", "", "", "", "", "fluid_steps = 'long'\n"]);
    let (changes, has_fault) = (dice.one_of([0, 0, 0, 1, 2]), dice.0.below(12) == 0);
    let (scheme, more) = varied::scheme_and_changes(&mut dice.0, changes, has_fault);
    (scheme, text + &more + &tables)
}

fn listed(hosts: &[usize]) -> String {
    Vec::from_iter(hosts.iter().map(usize::to_string)).join(",")
}

/// Returns the keys of a fabric, and whether its hosts are the GPUs of servers.
fn fabric(dice: &mut Dice) -> (String, bool) {
    let rate = dice.one_of([25, 100, 100, 100, 200, 400, 400, 800]);
    if dice.0.below(3) > 0 {
        let shape = dice.one_of([
            "kind = 'star', hosts = 32",
            "kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2",
            "kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4",
            "kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, leaf_uplinks = 2",
            "kind = 'clos', hosts_per_leaf = 4, leaves = 8, spines = 4, core = 4, pods = 2",
        ]);
        let cables = dice.one_of(["", "", "", "", ", length = '3m'", ", delay = '5us'"]);
        return (format!("topology = {{ {shape}, rate = '{rate}Gbps'{cables} }}\n"), false);
    }
    let gpus = dice.one_of([2, 4]);
    let keys = format!(
        "topology = {{ kind = '{}', rate = '{}Gbps', servers_per_leaf = {}, oversubscription = {} }}\n\
         servers = {{ count = {}, gpus = {gpus}{} }}\nstorage = {{ hosts = 8, attach = '{}' }}\n",
        dice.one_of(["rail-optimised", "rail-optimised", "rail-only", "multi-plane"]),
        rate.max(200),
        HOSTS / 2 / gpus,
        dice.one_of([1, 2]),
        HOSTS / gpus,
        dice.one_of(["", "", ", gpu = 'a100'", ", nics = 1", ", domain = 8"]),
        dice.one_of(["own-leaves", "shared-leaves", "own-network"]),
    );
    (keys, true)
}

/// Returns the table of a load on these `hosts`, and a requirement that gives it windows.
fn load(dice: &mut Dice, hosts: &[usize], storage: &str) -> (String, &'static str) {
    let times = dice.one_of(["", "within = '2ms'\n", "every = '250us'\n", "every = '2ms'\n"]);
    match dice.0.below(9) {
        0..=2 => (training(dice, hosts, storage), "bus_bandwidth = 'over 1MB/s'"),
        3 | 4 => {
            let table = format!(
                "[[reads]]\nservers = '{storage}'\nclients = '{}'\ncount = {}\nbytes = '{}'\n{times}",
                listed(&hosts[..dice.one_of([1, 2, 4])]),
                dice.one_of([1, 3, 12]),
                dice.one_of(["4kB", "64KiB", "256KiB", "1MiB"]),
            );
            (table, "read_p99 = 'under 100s'")
        }
        5 => {
            let table = format!(
                "[[writes]]\nservers = '{storage}'\nclients = '{}'\ncount = {}\nbytes = '{}'\nstripes = {}\n\
                 replicas = {}\n{times}",
                listed(&hosts[..4]),
                dice.one_of([1, 4, 8]),
                dice.one_of(["64KiB", "1MiB", "6MiB"]),
                dice.one_of([1, 4]),
                dice.one_of([1, 2]),
            );
            (table, "write_p99 = 'under 100s'")
        }
        6 | 7 => {
            let table = format!(
                "[[background]]\nhosts = '{}'\nload = {}\npairs = {}\n{}\n",
                listed(hosts),
                dice.one_of([0.1, 0.3, 0.6, 0.9]),
                dice.one_of([false, false, true]),
                dice.one_of([
                    "duration = '150us'\nbytes = '4kB'",
                    "duration = '1ms'\nbytes = '100kB'",
                    "duration = '1ms'\nbytes = '2MB'",
                    "duration = '1ms'\nsizes = [['1kB', 0], ['16kB', 75], ['2MB', 100]]",
                ]),
            );
            (table, "throughput = 'over 1Mbps'")
        }
        _ => (job(dice, hosts), "iteration_time = 'under 100s'"),
    }
}

fn training(dice: &mut Dice, hosts: &[usize], storage: &str) -> String {
    let checkpoint = format!(
        "checkpoint = {{ servers = '{storage}', bytes = '12MiB', blocking = {} }}\n",
        dice.one_of([false, true])
    );
    format!(
        "[[training]]\nranks = '{}'\nbytes = '{}'\niterations = {}\n{}\n{}{}",
        listed(&hosts[..dice.one_of([4, 8, 16])]),
        dice.one_of(["64KiB", "1MiB", "4MiB", "12MiB"]),
        dice.one_of([1, 2, 4]),
        dice.one_of([
            "",
            "algorithm = 'tree'",
            "algorithm = 'halving-doubling'",
            "collective = 'all-to-all'",
            "collective = 'all-to-all'",
            "collective = 'all-gather'",
            "collective = 'reduce-scatter'",
            "collective = 'broadcast'",
            "collective = 'gather'",
        ]),
        dice.one_of([
            "",
            "",
            "compute = '400us'\n",
            "stragglers = { ranks = 2, jitter = '200us' }\n"
        ]),
        if dice.0.below(6) == 0 { &checkpoint } else { "" },
    )
}

fn job(dice: &mut Dice, hosts: &[usize]) -> String {
    let (ways, experts) = dice.one_of([
        ("tensor = 1", ""),
        ("tensor = 2", ""),
        ("pipeline = 2, micro_batches = 4", ""),
        ("context = 2", ""),
        ("expert = 8", ", experts = 16, experts_per_token = 2, expert_parameters = 2e6"),
    ]);
    format!(
        "[[jobs]]\nranks = '{}'\niterations = {}\ncompute.forward = '{}'\n\
         model = {{ parameters = 3e6, layers = 4, hidden = 512, sequence = 256{experts} }}\n\
         parallelism = {{ {ways}, sharding = '{}' }}\n",
        listed(hosts),
        dice.one_of([1, 2]),
        dice.one_of(["10us", "200us"]),
        dice.one_of(["none", "optimiser", "full"]),
    )
}
