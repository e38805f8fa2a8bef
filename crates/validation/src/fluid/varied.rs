//! Draws small scenarios that vary the scheme, the settings and the faults as widely as a user can.
//!
//! Every setting that is not drawn has its default, and so have the timeouts.

use std::collections::BTreeMap;

use fabric_model::random::Random;
use fabric_model::schemes::AnyScheme;

const FABRICS: &[&str] = &[
    "kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2",
    "kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4, leaf_uplinks = 4",
    "kind = 'clos', hosts_per_leaf = 4, leaves = 8, spines = 4, core = 4, pods = 2",
];

const CABLES: &[&str] = &[
    "rate = '25Gbps'",
    "rate = '100Gbps'",
    "rate = '100Gbps', leaf_spine.length = '2km'",
    "rate = '400Gbps', length = '3m'",
    "rate = '400Gbps', links = [{ a = 'leaf-0', b = 'spine-1', rate = '100Gbps' }]",
];

const COLLECTIVES: &[&str] = &["all-reduce", "all-to-all", "all-gather", "broadcast"];

/// Each entry is one or more settings that belong together, with semicolons between them.
const SETTINGS: &[&str] = &[
    "switch.buffer='8MB'",
    "switch.xoff='30kB'",
    "switch.alpha=1",
    "switch.xon_offset='200kB'",
    "switch.queue_limit='500kB'",
    "switch.headroom='10%'; switch.xoff='100kB'",
    "switch.shared_headroom='20%'; switch.xoff='100kB'",
    "switch.slices=4; switch.cell='256B'",
    "switch.ecn.kmin='5kB'; switch.ecn.kmax='200kB'",
    "packet.payload='1KiB'",
    "pfc.reaction='3us'",
    "watchdog.bound='1ms'",
    "watchdog.action='off'",
    "nic.qps=4",
    "nic.ack_every=16",
    "nic.ack_priority=6",
    "nic.cnp_priority=3",
    "nic.efficiency=0.5",
    "nic.repace=false",
    "nic.rto='200us'",
    "nic.slow_receivers=[{ hosts = '0-3', rate = '20Gbps' }]",
    "nccl.schedule='ideal'",
    "nccl.buffsize='256KiB'",
    "dependencies.receiver_learns='at-ack'",
    "routing.reconvergence='10ms'",
    "routing.balance='flowlet'; routing.flowlet_gap='16us'",
    "routing.balance='adaptive-flowlet'; routing.flowlet_entries=8",
    "routing.balance='spray'; nic.recovery='selective-repeat'",
    "routing.balance='adaptive-packet'; nic.recovery='selective-repeat'",
    "nic.path_selection='reps'; nic.recovery='selective-repeat'",
    "nic.path_selection='oblivious'; nic.entropy_values=2; nic.recovery='selective-repeat'",
    "priorities.lossless=[]; switch.queue_limit='1MB'",
    "priorities.lossless=[]; switch.queue_limit='300kB'; nic.recovery='selective-repeat'",
    "priorities.lossless=[]; switch.trimming.enabled=true; nic.recovery='selective-repeat'",
];

const FAULTS: &[&str] = &[
    "kind = 'link_down', a = 'leaf-0', b = 'spine-0'",
    "kind = 'link_down', a = 'leaf-0', b = 'spine-0', for = '200us'",
    "kind = 'link_down', a = 0, b = 'leaf-0', for = '50us'",
    "kind = 'slow_link', a = 'leaf-0', b = 'spine-0', rate = '25Gbps'",
    "kind = 'bit_errors', a = 'leaf-0', b = 'spine-0', ber = 1e-8, for = '2ms'",
    "kind = 'crash', a = 'spine-0', for = '5ms'",
    "kind = 'crash', a = 9, for = '1ms'",
    "kind = 'isolate', a = 'leaf-1', for = '1ms'",
];

/// Returns a scheme, and the text of a scenario without its name, scheme and seed. Its settings may contradict each other.
pub(super) fn draw(random: &mut Random) -> (&'static str, String) {
    let (changes, has_fault) = (random.below(4), random.below(3) == 0);
    let mut one_of = |choices: &[&'static str]| choices[random.below(choices.len())];
    let text = format!(
        "topology = {{ {}, {} }}\n\
         training = [{{ ranks = '4-19', collective = '{}', bytes = '{}', iterations = 3 }}]\n\
         reads = [{{ servers = '16-31', clients = '0-1', count = 8, within = '2ms', bytes = '{}' }}]\n\
         requirements = {{ bus_bandwidth = 'over 1MB/s', iteration_time = 'under 100s', read_p99 = 'under 100s', \
         overflow = 'none', drops = 'none', deadlocks = 'none', undelivered = 'none' }}\n",
        one_of(FABRICS),
        one_of(CABLES),
        one_of(COLLECTIVES),
        one_of(&["64KiB", "1MiB", "8MiB"]),
        one_of(&["4kB", "64KiB", "512KiB"]),
    );
    let (scheme, more) = scheme_and_changes(random, changes, has_fault);
    (scheme, text + &more)
}

/// Returns any scheme, and the keys of so many `changes` to the settings and perhaps of a fault.
pub(super) fn scheme_and_changes(
    random: &mut Random,
    changes: usize,
    has_fault: bool,
) -> (&'static str, String) {
    // The stored references were drawn from the other schemes, and a seed must keep its scenario.
    let names = AnyScheme::all().into_iter().map(|it| it.name());
    let schemes = Vec::from_iter(names.filter(|&it| it != "doca-rtt"));
    let mut one_of = |choices: &[&'static str]| choices[random.below(choices.len())];
    let mut text = String::new();
    if has_fault {
        text += &format!(
            "faults = [{{ {}, at = '{}' }}]\n",
            one_of(FAULTS),
            one_of(&["0us", "50us", "300us"])
        );
    }
    let settings = (0..changes).flat_map(|_| one_of(SETTINGS).split("; "));
    for (key, value) in BTreeMap::from_iter(settings.filter_map(|it| it.split_once('='))) {
        text += &format!("{key} = {value}\n");
    }
    (one_of(&schemes), text)
}
