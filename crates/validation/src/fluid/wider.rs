//! Draws [mixed](super::mixed) scenarios with one thing more, so that estimates can be sure of that too.

use super::draw::Dice;

/// Each entry is one or more settings that belong together. One that the scenario has already makes it be drawn again.
const SETTINGS: [&str; 22] = [
    "switch.buffer = '4MB'",
    "switch.buffer = '4MB'\nswitch.alpha = 0.0625",
    "switch.ecn = { kmin = '100kB', kmax = '400kB', pmax = 0.2 }",
    "switch.ecn = { kmin = '800kB', kmax = '3MB', pmax = 0.05 }",
    "switch.queue_limit = '2MB'",
    "switch.queue_limit = '8MB'",
    "switch.latency = '300ns'",
    "switch.latency = '1200ns'",
    "routing.balance = 'adaptive-flowlet'\nnic.recovery = 'selective-repeat'",
    "routing.balance = 'flowlet'\nnic.recovery = 'selective-repeat'",
    "nccl.ib_qps_per_connection = 4",
    "nccl.pxn_disable = true",
    "nccl.algo = 'ring'",
    "nccl.algo = 'tree'",
    "nccl.p2p_net_chunksize = '16KiB'",
    "nccl.rto = '1ms'",
    "nic.rto = '1s'",
    "nic.qps = 8",
    "nic.timeout_action = 'probe'",
    "switch.xoff = '1MB'",
    "priorities.lossless = []\nswitch.trimming.enabled = true\nnic.recovery = 'selective-repeat'\nnic.path_selection = 'reps'",
    "watchdog.bound = '200ms'",
];

/// A scenario that ends with this line has [`flows`] too.
pub(super) const FLOWS: &str = "# It also has a flow file, which is drawn from its seed.";

/// Returns a scheme, and the text of a scenario without its name, scheme and seed. It may be refused.
pub(super) fn draw(dice: &mut Dice) -> (&'static str, String) {
    let (scheme, text) = super::mixed::draw(dice);
    match dice.0.below(10) {
        0 => ("doca-rtt", text),
        4 => (scheme, on_a_chain(&text, dice)),
        5 => (scheme, format!("{text}{FLOWS}\n")),
        1 | 2 => (scheme, text + &busy_client(dice)),
        3 => (scheme, text + &further_collective(dice)),
        _ => (scheme, format!("{}\n{text}", dice.one_of(SETTINGS))),
    }
}

/// Returns reads whose first client asks for about as much as its link carries, or more.
fn busy_client(dice: &mut Dice) -> String {
    format!(
        "[[reads]]\ntag = 'busy'\nservers = '24-31'\nclients = '16-19'\nzipf = 1.2\nfan_in = {}\ncount = {}\n\
         bytes = '128KiB'\nwithin = '{}'\n",
        dice.one_of([2, 8]),
        dice.one_of([40, 120]),
        dice.one_of(["1ms", "4ms"]),
    )
}

fn further_collective(dice: &mut Dice) -> String {
    format!(
        "[[training]]\ntag = 'further'\n{}\nbytes = '{}'\niterations = 3\n",
        dice.one_of([
            "ranks = '16-31'\ncollective = 'reduce'",
            "ranks = '16,31'\ncollective = 'send'"
        ]),
        dice.one_of(["256KiB", "4MiB"]),
    )
}

/// Returns the `text` of a scenario with four switches in a row as its fabric.
fn on_a_chain(text: &str, dice: &mut Dice) -> String {
    let names = |prefix: &str, count| {
        Vec::from_iter((0..count).map(|it| format!("'{prefix}{it}'"))).join(", ")
    };
    let of_hosts = (0..32).map(|it| format!("{{ a = 'h{it}', b = 's{}' }}", it / 8));
    let cables = of_hosts.chain((0..3).map(|it| format!("{{ a = 's{it}', b = 's{}' }}", it + 1)));
    let others = Vec::from_iter(text.lines().filter(|it| !it.starts_with("topology = ")));
    format!(
        "topology = {{ kind = 'cables', rate = '{}Gbps', cables = [{}], \
         devices = [{{ role = 'host', names = [{}] }}, {{ role = 'switch', names = [{}] }}] }}\n{}\n",
        dice.one_of([100, 400, 800]),
        Vec::from_iter(cables).join(", "),
        names("h", 32),
        names("s", 4),
        others.join("\n"),
    )
}

/// Returns a flow file among the first 32 hosts, whose messages are scattered or go to a few receivers.
pub(super) fn flows(dice: &mut Dice) -> String {
    let (receivers, within_ns) = (dice.one_of([1, 4, 16]), dice.one_of([1, 100_000, 1_000_000]));
    let mut text = "src,dst,bytes,start_ns\n".to_owned();
    for _ in 0..dice.one_of([4, 24, 60]) {
        let (src, dst) = (16 + dice.0.below(16), dice.0.below(receivers));
        text += &format!(
            "{src},{dst},{},{}\n",
            dice.one_of([2_000, 100_000, 1_000_000]),
            dice.0.below(within_ns)
        );
    }
    text
}
