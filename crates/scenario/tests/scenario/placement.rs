//! The placements `scheduler` and `spread`.

use std::collections::BTreeSet;

use fabric_model::ids::NodeId;
use fabric_model::workload::{Load, LoadKind};
use fabric_scenario::Loader;

use crate::{Folder, assert_refused, first_run, load, request};

/// Sixteen leaves of 32 hosts, three quarters of which train.
const JOBS: &str = "[topology]\nkind = 'clos'\nhosts_per_leaf = 32\nleaves = 16\nspines = 4\n\
                    [[training]]\njobs = 6\nranks = 64\nbytes = '1MB'\nplacement = 'scheduler'\n";
const READS: &str = "[[reads]]\nservers = 96\nclients = 32\nbytes = '1kB'\nplacement = 'spread'\n\
                     count = 32\nin_turn = true\n";

fn loads(toml: &str, sets: &[&str]) -> Vec<Load> {
    first_run(load(toml, sets)).fabric.loads
}

fn hosts(loads: &[Load]) -> Vec<u32> {
    loads.iter().flat_map(|load| &load.hosts).map(|host| host.0).collect()
}

#[test]
fn without_fragmentation_the_scheduler_packs() {
    assert_eq!(hosts(&loads(JOBS, &[])), Vec::from_iter(0..384));
}

#[test]
fn fragmentation_is_the_share_of_ranks_that_are_somewhere_else() {
    for fragmentation in [0.1, 0.5, 1.0] {
        let mut moved = 0;
        for seed in 1..=20 {
            let sets = [format!("training.fragmentation={fragmentation}"), format!("seed={seed}")];
            let hosts = hosts(&loads(JOBS, &[&sets[0], &sets[1]]));
            assert!(hosts.len() == 384 && BTreeSet::from_iter(&hosts).len() == 384);
            moved += hosts.iter().zip(0..).filter(|&(&host, packed)| host != packed).count();
        }
        let share = moved as f64 / (20.0 * 384.0);
        assert!((share - fragmentation).abs() < 0.03, "{share} at {fragmentation}");
    }
}

#[test]
fn a_fragmented_job_still_has_whole_servers() {
    let hosts = hosts(&loads(JOBS, &["servers.gpus=8", "training.fragmentation=0.5"]));
    assert!(!hosts.is_sorted());
    for server in hosts.chunks(8) {
        assert!(server.iter().copied().eq(server[0] / 8 * 8..server[0] / 8 * 8 + 8), "{server:?}");
    }
}

#[test]
fn spread_hosts_share_every_leaf_with_the_jobs_and_clients_can_take_turns() {
    let loads = loads(&format!("{JOBS}{READS}"), &["training.fragmentation=0.2"]);
    let LoadKind::Reads(plan) = &loads[6].kind else { panic!("not reads") };
    let clients = Vec::from_iter(plan.reads.iter().map(|read| read.client));
    let per_leaf = |hosts: &[NodeId]| {
        BTreeSet::from_iter((0..16).map(|leaf| hosts.iter().filter(|it| it.0 / 32 == leaf).count()))
    };
    assert_eq!((per_leaf(&loads[6].hosts), per_leaf(&clients)), ([6].into(), [2].into()));
    let all = hosts(&loads).into_iter().chain(clients.iter().map(|host| host.0));
    assert_eq!(BTreeSet::from_iter(all).len(), 512);
}

#[test]
fn fragmentation_is_refused_where_it_would_mean_nothing() {
    let set = "training.fragmentation=1.5";
    assert_refused(load(JOBS, &[set]), &format!("--set {set}"), "from 0 to 1");
    let set = "training.fragmentation=0.5";
    let refused = load(JOBS, &[set, "training.placement=packed"]);
    assert_refused(refused, &format!("--set {set}"), "scheduler");
    let set = "training.jobs=9";
    assert!(load(JOBS, &[set]).unwrap_err().to_string().contains("only 512 are free"));
}

const BYSTANDERS: &str = "[servers]\ngpus = 8\n[[background]]\nhosts = 32\npairs = true\n\
                          bytes = '1MB'\nload = 0.2\nduration = '1ms'\n";
const CLOS: &str = "[topology]\nkind = 'clos'\nhosts_per_leaf = 32\nleaves = 8\nspines = 4\n";

#[test]
fn drawn_partners_reach_each_other_only_through_the_network() {
    let rails = |kind| format!("servers.count = 32\ntopology.kind = '{kind}'\n");
    let fabrics = [CLOS.to_owned(), rails("rail-optimised"), rails("rail-only")];
    for (fabric, seed) in fabrics.iter().flat_map(|it| (1..=10).map(move |seed| (it, seed))) {
        let toml = format!("{fabric}{}", BYSTANDERS.replace("[servers]\ngpus = 8\n", ""));
        for placement in ["random", "packed", "spread", "scheduler"] {
            let sets = [format!("background.placement={placement}"), format!("seed={seed}")];
            let fabric = first_run(load(&toml, &["servers.gpus=8", &sets[0], &sets[1]])).fabric;
            let (hosts, topology) = (&fabric.loads[0].hosts, &fabric.topology);
            assert_eq!(BTreeSet::from_iter(hosts).len(), 32);
            for &[a, b] in hosts.as_chunks().0 {
                assert!(!topology.share_domain(a, b) && topology.connects(a, b), "{sets:?} {toml}");
            }
        }
    }
}

#[test]
fn partners_that_share_a_server_get_a_warning() {
    let toml = format!("{CLOS}{BYSTANDERS}");
    assert!(load(&toml, &[]).unwrap().warnings().is_empty());
    let listed = load(&toml, &["background.hosts=0-1,8,16"]).unwrap();
    let [warning] = listed.warnings() else { panic!("{:?}", listed.warnings()) };
    assert!(warning.contains("1 of the 2 pairs of `background`"), "{warning}");
}

#[test]
fn hosts_that_are_not_ranks_are_spread_over_the_leaves_in_the_servers_that_jobs_leave() {
    let reads = "[[reads]]\nservers = 16\nclients = 1\nbytes = '1kB'\nplacement = 'spread'\n";
    let toml = format!("{CLOS}{BYSTANDERS}placement = 'spread'\n{reads}");
    let leaves = |load: &Load| {
        Vec::from_iter((0..8).map(|leaf| load.hosts.iter().filter(|it| it.0 / 32 == leaf).count()))
    };
    let alone = loads(&toml, &[]);
    assert_eq!((leaves(&alone[0]), leaves(&alone[1])), (vec![2; 8], vec![4; 8]));

    // The loads need 25 + 2 + 1 + 4 of the 32 servers.
    let full = loads(&format!("{toml}[[training]]\nranks = 200\nbytes = '1MB'\n"), &[]);
    let servers = |load: &Load| BTreeSet::from_iter(load.hosts.iter().map(|host| host.0 / 8));
    assert_eq!(Vec::from_iter(full.iter().map(|it| servers(it).len())), [25, 2, 4]);
    assert_eq!(BTreeSet::from_iter(full.iter().flat_map(servers)).len(), 31);
}

#[test]
fn each_of_several_spread_jobs_is_spread() {
    for job in loads(JOBS, &["training.placement=spread"]) {
        for leaf in 0..16 {
            assert_eq!(job.hosts.iter().filter(|host| host.0 / 32 == leaf).count(), 4);
        }
    }
}

#[test]
fn the_hosts_that_a_flow_file_lists_are_not_drawn() {
    let folder = Folder::new();
    folder.write("f.cm", "Nodes 2\nConnections 1\n0->1 start 0 size 1000\n");
    let toml = "[topology]\nkind = 'star'\nhosts = 8\n[[flows]]\nfile = 'f.cm'\nhosts = '0-1'\n\
                [[training]]\nranks = 4\nbytes = '1MB'\nplacement = 'packed'\n";
    assert_eq!(hosts(&first_run(folder.load(toml, &[])).fabric.loads), [2, 3, 4, 5]);
}

#[test]
fn all_hosts_are_paired_with_those_of_other_servers() {
    for hosts in ["background.hosts=all", "background.hosts=gpus"] {
        let fabric = first_run(load(&format!("{CLOS}{BYSTANDERS}"), &[hosts])).fabric;
        assert_eq!(BTreeSet::from_iter(&fabric.loads[0].hosts).len(), 256);
        let mut pairs = fabric.loads[0].hosts.chunks(2);
        assert!(pairs.all(|pair| !fabric.topology.share_domain(pair[0], pair[1])));
    }
}

#[test]
fn partners_are_in_different_domains_on_every_seed_where_a_domain_has_many_servers() {
    let fabric = "servers = { gpu = 'gb200', count = 54 }\n\
                  topology = { kind = 'rail-optimised', servers_per_leaf = 6 }\n";
    let toml = BYSTANDERS.replace("[servers]\ngpus = 8\n", fabric);
    for (placement, hosts) in ["random", "spread"].into_iter().flat_map(|it| [(it, 2), (it, 6)]) {
        let sets =
            [format!("background.placement={placement}"), format!("background.hosts={hosts}")];
        let scenario = load(&toml, &[&sets[0], &sets[1]]).unwrap();
        for seed in 1..=20 {
            let fabric = scenario.build(&scenario.labels()[0], seed).unwrap().fabric;
            let mut pairs = fabric.loads[0].hosts.chunks(2);
            let is_apart = |pair: &[NodeId]| !fabric.topology.share_domain(pair[0], pair[1]);
            assert!(pairs.all(is_apart), "{sets:?} on seed {seed}");
        }
    }
}

#[test]
fn reads_and_writes_that_stay_in_a_scale_up_domain_get_a_warning() {
    for table in ["reads", "writes"] {
        let with_client = |servers: &str, client: &str| {
            let toml = format!(
                "schemes = ['dcqcn']\nservers = {{ gpu = 'gb200', count = 36 }}\n\
                 topology = {{ kind = 'rail-optimised', servers_per_leaf = 6 }}\n\
                 [[{table}]]\nservers = {servers}\nclients = {client}\nplacement = 'packed'\nbytes = '1MB'\n"
            );
            load(&toml, &[]).unwrap().warnings().join("\n")
        };
        assert!(with_client("'70-73'", "1").contains("2 of the 4 servers"));
        assert_eq!(with_client("'72-87'", "1"), "");
        let warnings = |servers| with_client(servers, "'16'");
        assert!(warnings("'0-15'").contains("16 of the 16 servers"), "{}", warnings("'0-15'"));
        assert!(warnings("'70-73'").contains("2 of the 4 servers"), "{}", warnings("'70-73'"));
        assert_eq!(warnings("'72-87'"), "");
        // So many cannot all be drawn from the other domain.
        assert!(warnings("100").contains("of the 100 servers"), "{}", warnings("100"));
    }
}

#[test]
fn packed_background_traffic_reaches_the_network_although_it_would_fit_into_one_domain() {
    let racks = "servers = { gpu = 'gb200', count = 54 }\n\
                 topology = { kind = 'rail-optimised', servers_per_leaf = 6 }\n";
    for toml in [format!("{CLOS}{BYSTANDERS}"), BYSTANDERS.replace("[servers]\ngpus = 8\n", racks)]
    {
        for (placement, hosts) in
            ["packed", "scheduler"].into_iter().flat_map(|it| [2, 8, 12].map(|n| (it, n)))
        {
            let sets =
                [format!("background.placement={placement}"), format!("background.hosts={hosts}")];
            for pairs in ["background.pairs=true", "background.pairs=false"] {
                let scenario = load(&toml, &[&sets[0], &sets[1], pairs]).unwrap();
                assert_eq!(scenario.warnings(), [""; 0], "{sets:?} {pairs} {toml}");
            }
        }
    }

    // It still takes the lowest servers, and no more of them than it needs.
    let sets = ["background.placement=packed", "background.hosts=12"];
    let hosts = hosts(&loads(&format!("{CLOS}{BYSTANDERS}"), &sets));
    assert_eq!(BTreeSet::from_iter(hosts), (0..6).chain(8..14).collect());
}

const RACKS: &str = "servers = { gpu = 'gb200', count = 54 }\n\
                     topology = { kind = 'rail-optimised', servers_per_leaf = 6 }\n";

/// Returns the servers and the clients of a `load` of reads or writes.
fn servers_and_clients(load: &Load) -> [Vec<NodeId>; 2] {
    match &load.kind {
        LoadKind::Reads(plan) => {
            [load.hosts.clone(), plan.reads.iter().map(|it| it.client).collect()]
        }
        LoadKind::Writes(plan) => [plan.storage.hosts.clone(), load.hosts.clone()],
        _ => panic!("neither reads nor writes"),
    }
}

#[test]
fn drawn_servers_and_clients_are_in_different_domains_on_every_seed() {
    let table = |name, placement, (servers, clients)| {
        format!(
            "{RACKS}[[{name}]]\nservers = {servers}\nclients = {clients}\nbytes = '1MB'\n\
             placement = '{placement}'\ncount = 72\nin_turn = true\n"
        )
    };
    let sizes = [("1", "1"), ("16", "1"), ("2", "16"), ("16", "8"), ("'0-3'", "2"), ("8", "'4'")];
    let mut tomls = Vec::new();
    for name in ["reads", "writes"] {
        for placement in ["random", "packed", "scheduler"] {
            tomls.extend(sizes.map(|it| table(name, placement, it)));
        }
        // The second of these leaves no server free.
        tomls.extend([table(name, "spread", ("2", "1")), table(name, "random", ("36", "18"))]);
    }
    let job = "[[training]]\nranks = 8\nbytes = '1MB'\ncheckpoint = { servers = 4, bytes = '1MB', every = 1 }";
    tomls.extend(["random", "packed"].map(|it| format!("{RACKS}{job}\nplacement = '{it}'")));
    for toml in tomls {
        let scenario = load(&toml, &[]).unwrap();
        for seed in 1..=10 {
            let fabric = scenario.build(&scenario.labels()[0], seed).unwrap().fabric;
            let [servers, clients] = servers_and_clients(fabric.loads.last().unwrap());
            assert_eq!(BTreeSet::from_iter(&servers).len(), servers.len());
            let is_apart = |&a| clients.iter().all(|&b| !fabric.topology.share_domain(a, b));
            assert!(servers.iter().all(is_apart), "seed {seed} of {toml}");
        }
    }
}

#[test]
fn servers_and_clients_that_are_kept_apart_are_still_packed_or_spread() {
    let toml = format!("{RACKS}[[reads]]\nservers = 18\nclients = 1\nbytes = '1MB'\n");
    let [servers, clients] = servers_and_clients(&loads(&toml, &["reads.placement=packed"])[0]);
    assert_eq!((servers, clients), (Vec::from_iter((0..18).map(NodeId)), vec![NodeId(72)]));
    let spread = hosts(&loads(&toml, &["reads.placement=spread"]));
    assert_eq!(BTreeSet::from_iter(spread.iter().map(|host| host / 24)).len(), 9);
}

const RAIL_ONLY: &str = "schemes = ['dcqcn']\nservers = { gpu = 'h100', count = 24 }\n\
                         topology = { kind = 'rail-only', servers_per_leaf = 12 }\n";

#[test]
fn background_traffic_on_a_rail_only_fabric_keeps_to_its_rails() {
    let toml = format!("{RAIL_ONLY}[[background]]\nbytes = '1MB'\nload = 0.1\nduration = '1ms'\n");
    let warnings = |placement: &str, hosts: u32, pairs: bool, fabric: &[&str]| {
        let toml = format!("{toml}placement = '{placement}'\nhosts = {hosts}\npairs = {pairs}");
        load(&toml, fabric).unwrap().warnings().to_vec()
    };
    for fabric in [&[][..], &["servers.gpu=gb200", "servers.count=36"]] {
        for placement in ["packed", "scheduler", "spread"] {
            for (hosts, pairs) in [(3, false), (8, false), (24, false), (8, true), (20, true)] {
                let warnings = warnings(placement, hosts, pairs, fabric);
                assert_eq!(warnings, [""; 0], "{placement} {hosts} {pairs} {fabric:?}");
            }
        }
    }
    // With too few servers for that, it runs as far as the scale-up domains can carry it.
    assert_eq!(warnings("packed", 4, false, &["servers.count=3"]).len(), 1);
    assert_eq!(warnings("packed", 20, true, &["servers.count=3"]).len(), 1);
    assert_eq!(warnings("packed", 40, false, &["servers.gpu=gb200", "servers.count=36"]).len(), 1);
}

#[test]
fn servers_stay_in_their_clients_domain_if_nothing_else_would_reach_them() {
    let job = "[[training]]\nranks = 8\ncheckpoint = { servers = 4, bytes = '1MB', every = 1 }";
    for (table, set) in [
        ("[[reads]]\nservers = 16\nclients = 1", "topology.kind=rail-only"),
        ("[[writes]]\nservers = 1\nclients = '3'", "topology.kind=rail-only"),
        (job, "topology.kind=rail-only"),
        ("[[reads]]\nservers = 2\nclients = '1'", "servers.nics=2"),
    ] {
        let toml =
            format!("schemes = ['dcqcn']\n{RACKS}{table}\nbytes = '1MB'\nplacement = 'packed'");
        let warnings = load(&toml, &[set]).unwrap().warnings().join("\n");
        assert!(warnings.contains("scale-up domain"), "{table}: {warnings}");
    }
}

#[test]
fn drawn_servers_and_clients_on_a_rail_only_fabric_share_a_rail_on_every_seed() {
    for placement in ["random", "spread"] {
        for (servers, clients) in [("4", "1"), ("1", "1"), ("8", "4"), ("4", "'3'"), ("'5'", "1")] {
            let toml = format!(
                "{RAIL_ONLY}[[reads]]\nservers = {servers}\nclients = {clients}\nbytes = '1MB'\n\
                 placement = '{placement}'"
            );
            for seed in 1..=10 {
                let scenario = load(&toml, &[&format!("seed={seed}")]).unwrap();
                assert_eq!(scenario.warnings(), [""; 0], "seed {seed} of {toml}");
            }
        }
    }
}

#[test]
fn packed_background_traffic_leaves_the_servers_that_a_listed_host_depends_on() {
    let toml = format!(
        "schemes = ['dcqcn']\n{RACKS}[[writes]]\nbytes = '1MB'\nplacement = 'scheduler'\n\
         servers = 4\nclients = '3'\n\
         [[background]]\nbytes = '1MB'\nload = 0.1\nduration = '1ms'\nplacement = 'packed'\nhosts = 20"
    );
    // The client has no NIC in one case, and in the other it is on only one of its servers' rails.
    for nics in ["servers.nics=2", "servers.nics=4"] {
        let warnings = |sets: &[&str]| {
            let sets = [&["topology.kind=rail-only", nics], sets].concat();
            load(&toml, &sets).unwrap().warnings().to_vec()
        };
        // Both loads then stay in the client's domain, and each gets a warning.
        assert_eq!(warnings(&[]).len(), 2, "{nics}: {:?}", warnings(&[]));
        assert_eq!(warnings(&["background.hosts=8"]).len(), 1, "{nics}");
    }
}

#[test]
fn hosts_that_are_drawn_for_listed_ones_reach_them_on_every_seed() {
    let others = "[[training]]\nranks = 64\nbytes = '1MB'\nplacement = 'packed'\n";
    let clos = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2 }\n";
    let (own_network, rail_only) =
        ("storage={hosts=4,attach='own-network'}", "topology.kind=rail-only");
    // Under `nics = 2`, hosts 3 and 75 have no NIC. Hosts 0 to 3 are on four rails.
    for (fabric, sides, sets) in [
        (RACKS, "servers = '3'\nclients = 1", &["servers.nics=2"][..]),
        (RACKS, "servers = 6\nclients = '75,0'", &["servers.nics=2"]),
        (RACKS, "servers = '3'\nclients = 6", &["servers.nics=2", own_network]),
        (RACKS, "servers = '0'\nclients = 6", &["servers.nics=2", own_network]),
        (RACKS, "servers = '0-3'\nclients = 6", &[rail_only]),
        (RACKS, "servers = '0,73'\nclients = 6", &[rail_only]),
        (clos, "servers = '0-7'\nclients = 6", &["storage.hosts=4", "training.ranks=8"]),
    ] {
        for (placement, seed) in
            ["random", "spread"].iter().flat_map(|it| (1..=8).map(move |seed| (it, seed)))
        {
            let table = format!(
                "[[reads]]\n{sides}\nbytes = '1MB'\nplacement = '{placement}'\ncount = 6\nin_turn = true\n"
            );
            let toml = format!("schemes = ['dcqcn']\nseed = {seed}\n{fabric}{others}{table}");
            let loads = loads(&toml, sets);
            let [servers, clients] = servers_and_clients(&loads[1]);
            let drawn = BTreeSet::from_iter(if sides.starts_with("servers = '") {
                clients
            } else {
                servers
            });
            assert_eq!(drawn.len(), if sides.ends_with('1') { 1 } else { 6 }, "{toml}");
            // Only with storage hosts may clients also train.
            let is_own = drawn.iter().all(|host| !loads[0].hosts.contains(host));
            assert!(is_own || sets.iter().any(|it| it.starts_with("storage")), "{toml}");
        }
    }
}

#[test]
fn a_checkpoint_and_its_ranks_reach_each_other_on_every_seed() {
    for (job, ranks, set) in [
        ("jobs = 2\nranks = 6\ncheckpoint.servers = '75'", 6, "servers.nics=2"),
        ("ranks = '72-79'\ncheckpoint.servers = 2", 8, "topology.kind=rail-only"),
    ] {
        for (placement, seed) in
            ["random", "spread"].iter().flat_map(|it| (1..=8).map(move |seed| (it, seed)))
        {
            let toml = format!(
                "schemes = ['dcqcn']\nseed = {seed}\n{RACKS}[[training]]\n{job}\nbytes = '1MB'\n\
                 checkpoint.bytes = '1MB'\nplacement = '{placement}'"
            );
            let loads = loads(&toml, &[set]);
            assert_eq!(loads[0].hosts.len(), ranks, "{toml}");
            assert!(hosts(&loads).iter().all(|host| (72..144).contains(host)), "{toml}");
        }
    }
}

#[test]
fn a_checkpoint_reaches_a_rank_whose_relay_is_on_another_rail_on_every_seed() {
    // Host 69 has no NIC. It writes through host 68, which is not on the rail of host 70.
    let job = "[[training]]\nranks = '69-70'\nbytes = '1MB'\nplacement = 'random'\n\
               checkpoint = { servers = 1, bytes = '1MB' }";
    for seed in 1..=8 {
        let toml = format!("schemes = ['dcqcn']\nseed = {seed}\n{RACKS}{job}");
        load(&toml, &["servers.nics=2", "topology.kind=rail-only"]).unwrap();
    }
}

#[test]
fn spread_pairs_that_do_not_divide_among_their_servers_reach_the_network_on_every_seed() {
    let table = "[[background]]\nbytes = '1MB'\nload = 0.1\nduration = '1ms'\nplacement = 'spread'\npairs = true";
    for (hosts, seed) in [8, 10, 20].into_iter().flat_map(|it| (1..=8).map(move |seed| (it, seed)))
    {
        let toml = format!("schemes = ['dcqcn']\nseed = {seed}\n{RACKS}{table}\nhosts = {hosts}");
        assert_eq!(load(&toml, &["servers.count=36"]).unwrap().warnings(), [""; 0], "{toml}");
    }
}

/// Two scale-up domains of 18 servers, with four rails of 36 hosts.
const TWO_RACKS: &str = "schemes = ['dcqcn']\nservers = { gpu = 'gb200', count = 36 }\n\
                         topology = { kind = 'rail-only', servers_per_leaf = 6 }\n";

#[test]
fn a_load_that_is_out_of_reach_where_it_was_drawn_is_not_moved_off_the_network() {
    let job = "[[training]]\nbytes = '1MB'\ncheckpoint = { servers = 1, bytes = '1MB' }";
    for table in [
        format!("{job}\nranks = 64"),
        format!("{job}\nranks = 72"),
        format!("{job}\nranks = 32\nplacement = 'spread'"),
        // One seed in two puts these ranks into one domain, and one in four their checkpoint too.
        format!("{job}\nranks = 8"),
        // The second job may take one of the two free servers that the client's domain has, and the read needs both.
        "[[training]]\nranks = '12-135'\nbytes = '1MB'\n[[training]]\nranks = 4\nbytes = '1MB'\n\
         [[reads]]\nservers = 8\nclients = '0'\nbytes = '1MB'"
            .to_owned(),
    ] {
        let refusals = BTreeSet::from_iter((1..=24).map(|seed| {
            let toml = format!("seed = {seed}\n{TWO_RACKS}{table}");
            load(&toml, &[]).expect_err(&toml).problem().to_owned()
        }));
        assert_eq!(refusals.len(), 1, "{refusals:?}");
        assert!(
            refusals.iter().all(|it| it.contains("no switch joins their rails")),
            "{refusals:?}"
        );
    }
}

#[test]
fn reads_and_writes_with_more_hosts_than_a_rail_has_load_the_network_all_they_can_on_every_seed() {
    let job = "[[training]]\nranks = '0-31,72-103'\nbytes = '1MB'\n";
    // The last number says how many hosts of the larger side lie outside the other side's domain.
    for (others, sides, sets, outside) in [
        // The client's domain has 72 hosts, and would answer seven times as fast.
        ("", ("36", "'82'"), &[][..], 18),
        ("", ("86", "'82'"), &[], 18),
        ("", ("'82,86'", "40"), &[], 18),
        ("", ("40", "1"), &[], 18),
        ("", ("4", "40"), &[], 18),
        ("", ("70", "1"), &["topology.rails=2"], 36),
        ("", ("80", "1"), &["topology.rails=2"], 36),
        (job, ("24", "'143'"), &[], 10),
    ] {
        let placements = if sides.0 == "4" { &["random"][..] } else { &["random", "spread"] };
        for (name, placement) in
            ["reads", "writes"].iter().flat_map(|a| placements.iter().map(move |b| (a, b)))
        {
            let toml = format!(
                "{TWO_RACKS}{others}[[{name}]]\nservers = {}\nclients = {}\nbytes = '1MB'\n\
                 placement = '{placement}'\ncount = 40\nin_turn = true",
                sides.0, sides.1
            );
            let scenario = load(&toml, sets).expect(&toml);
            assert!(scenario.warnings().concat().contains("scale-up domain"), "{toml}");
            for seed in 1..=24 {
                let fabric = scenario.build("dcqcn", seed).expect(&toml).fabric;
                let mut sides =
                    servers_and_clients(fabric.loads.last().unwrap()).map(BTreeSet::from_iter);
                sides.sort_by_key(BTreeSet::len);
                let (topology, [few, many]) = (&fabric.topology, sides);
                let crosses = |&&a: &&NodeId| {
                    few.iter().all(|&b| topology.connects(a, b) && !topology.share_domain(a, b))
                };
                assert_eq!(many.iter().filter(crosses).count(), outside, "seed {seed} of {toml}");
            }
        }
    }
}

#[test]
fn a_scenario_that_is_accepted_runs_on_every_seed() {
    // Few seeds give the job one of the servers of the small second domain.
    let toml = format!(
        "{TWO_RACKS}[[training]]\nranks = 2\nbytes = '1MB'\ncheckpoint = {{ servers = 1, bytes = '1MB' }}"
    );
    let mut accepted = 0;
    for servers in 30..60 {
        let sets =
            [format!("servers.count={}", servers + 1), format!("servers.domain={}", servers * 4)];
        if let Ok(scenario) = load(&toml, &[&sets[0], &sets[1]]) {
            accepted += 1;
            (17..=100).for_each(|seed| drop(scenario.build("dcqcn", seed).unwrap()));
        }
    }
    assert!(accepted > 0);
}

#[test]
fn the_folder_of_a_run_is_read_although_other_seeds_could_not_place_its_load() {
    let job = "[[training]]\nranks = 8\nbytes = '1MB'\ncheckpoint = { servers = 1, bytes = '1MB' }";
    let folder = Folder::new();
    let path = folder.write("s.toml", format!("{TWO_RACKS}{job}"));
    let is_read = |seed: u64| {
        Loader::within(folder.0.path())
            .load(&request(path.clone(), &[&format!("seed={seed}")]))
            .is_ok()
    };
    assert!((1..=12).any(is_read));
}

#[test]
fn the_checkpoint_of_a_whole_job_that_stays_in_its_domain_gets_a_warning() {
    let job = "[[jobs]]\nranks = 4\nmodel = { name = 'llama-3-8b' }\ncheckpoint = { servers = 1 }";
    let scenario = load(&format!("{TWO_RACKS}{job}"), &[]).unwrap();
    assert!(scenario.warnings().concat().contains("1 of the 1 servers of `job` share"));
}

#[test]
fn a_job_that_only_its_domain_joins_gets_a_warning() {
    let toml = format!(
        "schemes = ['dcqcn']\n{RACKS}[[training]]\nranks = 8\nbytes = '1MB'\nplacement = 'packed'"
    );
    let scenario = load(&toml, &["topology.kind=rail-only"]).unwrap();
    assert!(scenario.warnings().concat().contains("does not join all ranks of `training`"));
}
