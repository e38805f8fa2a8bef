//! Small inputs that ask for absurdly much are refused before it is made.

use fabric_scenario::{Error, Scenario};

use crate::{Folder, SMALL, assert_refused, gzip, load};

fn with_file(contents: impl AsRef<[u8]>, set: &str) -> Result<Scenario, Error> {
    let folder = Folder::new();
    folder.write("file", contents);
    folder.load(&format!("{set}\n{SMALL}"), &[])
}

#[test]
fn a_file_that_unpacks_a_thousandfold_is_refused() {
    let bomb = gzip(&" ".repeat(1 << 20)).repeat(900);
    assert_refused(with_file(bomb, "flows = [{ file = 'file' }]"), "file:1", "once unpacked");
}

#[test]
fn a_scenario_is_not_a_place_for_megabytes() {
    let padded = format!("{SMALL}{}", " ".repeat(16 << 20));
    assert_refused(load(&padded, &[]), "s.toml:1", "over 16 MiB");
}

#[test]
fn an_endless_record_is_refused_in_every_format() {
    for (start, words) in [
        ("1\n0 1 3 100 1000 2.5", "fields"),
        ("Nodes 2 Connections 1\n0->1 start 0 size 1", "unknown word"),
        ("num_ranks 1\nrank 0 { calc 1", "unknown word"),
    ] {
        let file = format!("{start}{}\n}}\n", " 1".repeat(1000));
        assert_refused(with_file(file, "flows = [{ file = 'file' }]"), "file:2", words);
    }
}

#[test]
fn faults_are_counted_over_all_tables() {
    let flapping = "[[faults]]\nkind = 'crash'\na = 0\nat = '1s'\ntimes = 100000\nevery = '1s'\n";
    let random = "[[random_faults]]\ncount = 100000\nwithin = '1s'\nlongest = '1s'\n\n\n";
    for table in [flapping, random] {
        assert!(load(&format!("{SMALL}{}", table.repeat(10)), &[]).is_ok());
        let refused = load(&format!("{SMALL}{}", table.repeat(5000)), &[]);
        assert_refused(refused, "s.toml:68", "over 1000000 faults");
    }
}

#[test]
fn thousands_of_labels_are_sent_to_a_sweep() {
    let labels = String::from_iter((0..2000).map(|it| format!("scheme.l{it}.base = 'hpcc'\n")));
    assert_refused(load(&(labels + SMALL), &[]), "s.toml:1", "use `sweep`");
}

#[test]
fn a_job_that_could_never_be_written_down_is_refused() {
    let job =
        |iterations| format!("training=[{{ranks='5-7',bytes='1GB',iterations={iterations}}}]");
    assert!(load(SMALL, &[&job(1_000_000), "reads=[]"]).is_ok());
    assert_refused(load(SMALL, &[&job(u32::MAX), "reads=[]"]), &job(u32::MAX), "messages");
}

#[test]
fn no_timer_fires_every_picosecond() {
    for set in ["records.queue_interval=1ps", "nic.give_up_after=1ps"] {
        assert_refused(load(SMALL, &[set]), set, "at least 1");
    }
}

#[test]
fn a_topology_file_cannot_have_a_million_loose_hosts_or_none_at_all() {
    let with_topology = |topology: &str| {
        let folder = Folder::new();
        folder.write("t.txt", topology);
        let reads = "reads = [{ servers = '0', clients = '1', bytes = '1B' }]";
        folder.load(&format!("topology = {{ kind = 'file', file = 't.txt' }}\n{reads}"), &[])
    };
    let pair_among = |nodes| format!("{nodes} 1 2\n2\n0 2 1Gbps 1us 0\n1 2 1Gbps 1us 0\n");
    assert!(with_topology(&pair_among(60_000)).is_ok());
    assert_refused(with_topology(&pair_among(1_000_000)), "t.txt:1", "check the number of nodes");
    assert_refused(with_topology("0 0 0\n"), "t.txt:1", "no nodes");
}
