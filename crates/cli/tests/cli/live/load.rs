//! The scenario's own load, while the NICs that carry it restart.

use super::*;

/// Each of three hosts sends host 0 a message that takes a third of a millisecond, and later another.
const READS: &str = "[[reads]]
    servers = '1-3'
    clients = '0'
    bytes = '1MB'
    count = 2
    every = '600us'";

/// Every message but the first of each rank waits for another.
const ALL_REDUCE: &str = "[[training]]
    ranks = 4
    bytes = '2MB'
    iterations = 2";

impl Live {
    fn column(&self, table: &str, name: &str) -> Vec<String> {
        let text = self.test_dir.call(&format!("export machine-0/record {table}")).exits(0).stdout;
        column(&text, name)
    }

    /// Carries the fabric on until its record has every message of a measuring run as delivered,
    /// and checks that each arrived once.
    fn expect_whole_load(&self) {
        self.test_dir.call("run scenario.toml --out out --resume").exits(0);
        let ids = column(&self.test_dir.run_folder("out", "pfc-only", 1).export("messages"), "id");
        let mut micros = 400;
        wait_for("the load to end", || {
            micros *= 2;
            let now_ns = self.node(0)["fabric_time_ns"].as_u64().unwrap();
            self.wait_for_simulated_time(now_ns / 1000 + micros);
            self.down_and_check();
            let outcomes = self.column("messages", "outcome");
            assert!(!outcomes.iter().any(|it| it == "failed"), "{outcomes:?}");
            assert_eq!(self.column("messages", "id"), ids);
            if outcomes.iter().all(|it| it == "delivered") {
                return Some(());
            }
            self.call("up").exits(0);
            None
        });
        assert_eq!(self.column("deliveries", "id"), ids);
    }
}

/// The values in one column of a table, sorted.
fn column(csv: &str, name: &str) -> Vec<String> {
    let index = csv.lines().next().unwrap().split(',').position(|it| it == name).unwrap();
    let rows = csv.lines().skip(1);
    let mut values = Vec::from_iter(rows.map(|row| row.split(',').nth(index).unwrap().to_owned()));
    values.sort_unstable();
    values
}

#[test]
fn the_load_is_delivered_once_though_its_senders_and_receivers_restart() {
    for load in [READS, ALL_REDUCE] {
        let live = Live::up(&format!("{TWO_RACKS}{load}"), "--pace 200us");
        for (micros, victim) in [(30, 0), (100, 1), (150, 2), (200, 1), (250, 0)] {
            live.wait_for_simulated_time(micros);
            live.call(&format!("restart {victim}")).exits(0);
        }
        live.expect_whole_load();
    }
}

#[test]
fn credits_outlast_the_restarts_of_hosts_and_switches() {
    let racks =
        TWO_RACKS.replace("queue_limit = \"50kB\"", "[cbfc]\nenabled = true\ncredits = 300");
    let live = Live::up(&format!("{racks}{READS}"), "--pace 200us");
    for (micros, victim) in [(30, 0), (100, 4), (150, 2), (200, 6), (250, 5)] {
        live.wait_for_simulated_time(micros);
        live.call(&format!("restart {victim}")).exits(0);
    }
    live.expect_whole_load();
}

#[test]
fn a_job_fails_as_in_a_measuring_run_once_a_message_or_only_its_clear_to_send_has_failed() {
    const PIPELINE: &str = "[[jobs]]
        ranks = '0-3'
        iterations = 2
        model = { parameters = 3e5, layers = 4, hidden = 128, sequence = 128 }
        parallelism = { pipeline = 4, micro_batches = 1 }
        compute = { forward = '100us' }";
    const OUTAGE: &str = "nic.give_up_after = '1ms'
        faults = [{ kind = 'link_down', a = 3, b = 5, at = '0us', for = '2ms' }]";
    for load in [PIPELINE, ALL_REDUCE] {
        let live = Live::up(&format!("{OUTAGE}\n{TWO_RACKS}{load}"), "--pace 2ms --silence 60s");
        live.wait_for_simulated_time(5000);
        live.down_and_check();
        _ = live.test_dir.call("run machine-0/record/scenario.toml --out out");
        let measured = live.test_dir.run_folder("out", "pfc-only", 1).export("messages");
        assert_eq!(live.column("messages", "outcome"), column(&measured, "outcome"));

        // A rank learns the same again, from its own disk or from its neighbours.
        let before = live.column("messages", "failed_ns");
        live.replace_disk(1, &Default::default());
        live.call("up").exits(0);
        live.wait_for_simulated_time(live.node(0)["fabric_time_ns"].as_u64().unwrap() / 1000 + 200);
        live.down_and_check();
        assert_eq!(live.column("messages", "failed_ns"), before);
    }
}

#[test]
fn the_load_carries_on_after_the_whole_fabric_was_down() {
    for load in [READS, ALL_REDUCE] {
        let live = Live::up(&format!("{TWO_RACKS}{load}"), "--pace 200us");
        live.wait_for_simulated_time(30);
        live.call("down").exits(0);
        live.call("up").exits(0);
        live.expect_whole_load();
    }
}

#[test]
fn a_rank_that_has_lost_its_disk_has_none_of_its_messages_delivered_twice() {
    let live = Live::up(&format!("{TWO_RACKS}{ALL_REDUCE}"), "--pace 200us");
    live.wait_for_simulated_time(150);
    live.kill_and_empty(&[1]);
    live.call("restart 1").exits(0);
    live.wait_for_simulated_time(1200);
    live.down_and_check();
}

#[test]
fn a_sender_that_has_lost_its_disk_has_its_load_delivered_once() {
    let live = Live::up(&format!("{TWO_RACKS}{READS}"), "--pace 200us");
    live.wait_for_simulated_time(650);
    live.kill_and_empty(&[1]);
    live.call("restart 1").exits(0);
    live.expect_whole_load();
}

#[test]
fn a_collective_ends_though_a_rank_returns_with_an_old_or_empty_disk_alone_or_with_its_leaf() {
    for (ids, is_emptied) in [(&[1][..], true), (&[1], false), (&[1, 4], true)] {
        let live = Live::up(&format!("{TWO_RACKS}{ALL_REDUCE}"), "--pace 200us");
        let image = |&id| (id, if is_emptied { Default::default() } else { live.copy_disk(id) });
        let images = Vec::from_iter(ids.iter().map(image));
        live.wait_for_simulated_time(250);
        ids.iter().for_each(|&id| live.kill(id));
        images.iter().for_each(|(id, image)| live.replace_disk(*id, image));
        live.call("up").exits(0);
        live.expect_whole_load();
    }
}

#[test]
fn the_load_is_not_delivered_again_when_both_its_ends_have_lost_their_disks() {
    let star = super::disks::star(4);
    for (topology, ids) in
        [(TWO_RACKS, &[0, 1, 2, 3][..]), (TWO_RACKS, &[0, 1, 4]), (&star, &[0, 1, 4])]
    {
        let live = Live::up(&format!("{topology}{READS}"), "--pace 500us");
        live.expect_whole_load();
        let before = ["messages", "deliveries"].map(|table| live.rows(table));
        ids.iter().for_each(|&id| live.replace_disk(id, &Default::default()));
        live.call("up").exits(0);
        live.expect_whole_load();
        assert_eq!(["messages", "deliveries"].map(|table| live.rows(table)), before);
    }
}

/// Host 1 sends host 0 one message, well after the fabric has started.
const LATE_READ: &str = "[[reads]]
    servers = '1'
    clients = '0'
    bytes = '30kB'
    start = '2ms'";

impl Live {
    pub(super) fn restart_together(&self, ids: &[u32]) {
        let restart = |id| self.test_dir.start(&format!("live restart {id} --dir machine-0"));
        Vec::from_iter(ids.iter().map(restart)).into_iter().for_each(|it| _ = it.wait().exits(0));
    }

    pub(super) fn wait_for_clocks(&self, ids: &[u32], micros: u64) {
        let has_passed = |&id| self.node(id)["fabric_time_ns"].as_u64().unwrap() > micros * 1000;
        wait_for("time to pass", || ids.iter().all(has_passed).then_some(()));
    }

    pub(super) fn wait_until_load_waits(&self, host: u32, is_waiting: bool) {
        let warns = || self.node(host)["warning"].to_string().contains("load waits for");
        wait_for("its warning", || (warns() == is_waiting).then_some(()));
    }
}

#[test]
fn the_load_is_not_delivered_again_while_the_only_nodes_that_know_of_it_are_down() {
    // The rack has old disks. So has one spine in the second case, and it is up.
    for ids in [&[0, 1, 4][..], &[0, 1, 4, 6]] {
        let live = Live::up(&format!("{TWO_RACKS}{LATE_READ}"), "--pace 500us");
        live.wait_for_simulated_time(10);
        let images = Vec::from_iter(ids.iter().map(|&id| (id, live.copy_disk(id))));
        live.expect_whole_load();
        let before = ["messages", "deliveries"].map(|table| live.rows(table));
        images.iter().for_each(|(id, image)| live.replace_disk(*id, image));
        live.restart_together(ids);
        live.wait_for_clocks(ids, 2500);
        live.call("up").exits(0);
        live.expect_whole_load();
        assert_eq!(["messages", "deliveries"].map(|table| live.rows(table)), before);
    }
}

#[test]
fn a_restarted_racks_load_waits_for_a_dead_spine_and_its_clients_do_not() {
    let three_spines = TWO_RACKS.replace("spines = 2", "spines = 3");
    let load = LATE_READ.replace("servers = '1'", "servers = '2'");
    let live = Live::up(&format!("{three_spines}{load}"), "--pace 500us");
    live.deliver((2, 0), 0..1);
    let spine = (6..9).find(|id| !live.backups(0).contains(id)).unwrap();
    [spine, 0, 4].into_iter().for_each(|id| live.kill(id));
    live.restart_together(&[0, 4]);
    live.wait_until_load_waits(0, true);
    live.deliver((2, 0), 1..2);
    live.wait_for_clocks(&[0], 2500);
    live.call("up").exits(0);
    live.wait_until_load_waits(0, false);
    live.down_and_check();
    live.call("up").exits(0);
    live.wait_for_simulated_time(live.node(0)["fabric_time_ns"].as_u64().unwrap() / 1000 + 3000);
    live.down_and_check();
    assert_eq!(live.column("messages", "outcome"), ["delivered"; 3]);
}

#[test]
fn the_load_does_not_wait_for_a_host_that_is_gone_for_good() {
    let live = Live::up(&format!("{}{LATE_READ}", super::disks::star(4)), "--pace 500us");
    [3, 0, 4].into_iter().for_each(|id| live.kill(id));
    live.restart_together(&[0, 4]);
    live.wait_until_load_waits(0, true);
    live.call("gone 3").exits(0);
    live.wait_until_load_waits(0, false);
}

impl Live {
    /// Starts a fabric whose second machine has the nodes `ids`, and pauses those. A replacement
    /// delivers `LATE_READ`, and is lost. Returns the paused processes, and the table of deliveries.
    fn replace_paused(&mut self, ids: &[u32], options: &str) -> (Vec<u32>, String) {
        let [rest, old, new] = [1; 3].map(super::confirming::addresses);
        let folders = [("machine-0", 0), ("machine-1", 1)];
        self.up_on_machines(&format!("{rest},{old}"), &folders, options);
        self.wait_for_simulated_time(10);
        let pid = |&id| self.node(id)["pid"].as_u64().unwrap() as u32;
        let zombies = Vec::from_iter(ids.iter().map(pid));
        zombies.iter().for_each(|&pid| signal(pid, Signal::STOP));

        self.dirs.insert(0, "replacement".into());
        self.up_on_machines(&format!("{rest},{new}"), &[("replacement", 1)], options);
        // The replacement needs an operator's word, which is wrong here.
        self.wait_until_load_waits(0, true);
        self.test_dir.call("live gone 0 --dir replacement").exits(0);
        [0, 1].into_iter().for_each(|host| self.wait_until_load_waits(host, false));
        let micros = self.node(2)["fabric_time_ns"].as_u64().unwrap() / 1000;
        self.wait_for_clocks(&[0, 1, 6, 7], micros.max(2000) + 500);
        self.test_dir.call("live down --dir replacement").exits(0);
        let delivered = self.test_dir.call("export replacement/record deliveries").exits(0).stdout;
        std::fs::remove_dir_all(self.test_dir.path(&self.dirs.remove(0))).unwrap();
        (zombies, delivered)
    }

    /// Lets hosts 0 and 1 pass the time of `LATE_READ`, and checks the record of both machines.
    fn expect_no_more_than(&self, delivered: &str, ids: &[u32]) {
        self.wait_for_clocks(&[0, 1], 2500);
        self.test_dir.call("live down --dir machine-1").exits(0);
        for &id in ids {
            let disk = self.test_dir.path(&format!("machine-1/nodes/{id}"));
            std::fs::rename(disk, self.disk(id)).unwrap();
        }
        self.down_and_check();
        assert_eq!(self.rows("deliveries"), Vec::from_iter(delivered.lines().skip(1)));
    }
}

#[test]
fn replaced_nics_that_wake_up_do_not_deliver_again_what_their_successors_have() {
    let mut live = Live::new(&format!("{TWO_RACKS}{LATE_READ}"), 2);
    let options = "--place 2-7=0 --place 0-1=1 --pace 500us";
    let (zombies, delivered) = live.replace_paused(&[0, 1], options);
    [6, 7].into_iter().for_each(|id| live.kill(id));
    live.kill_and_empty(&[4]);
    zombies.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    live.restart_together(&[4]);
    live.expect_no_more_than(&delivered, &[0, 1]);
}

#[test]
fn a_replaced_rack_that_wakes_up_with_its_own_links_intact_does_not_deliver_again() {
    let mut live = Live::new(&format!("{TWO_RACKS}{LATE_READ}"), 2);
    let places = "--place 2-3=0 --place 5-7=0 --place 0-1=1 --place 4=1";
    let options = format!("{places} --pace 500us --silence 4s");
    let (zombies, delivered) = live.replace_paused(&[0, 1, 4], &options);
    // The pause must outlast the silence. It may be any longer.
    std::thread::sleep(std::time::Duration::from_secs(4));
    [6, 7].into_iter().for_each(|id| live.kill(id));
    zombies.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    live.expect_no_more_than(&delivered, &[0, 1, 4]);
}

#[test]
fn replaced_nics_do_not_deliver_again_though_a_dead_link_looks_up_until_they_have_another() {
    // The rack's leaves are 4 and 6, and their spines are 8 and 9. The pause is shorter than the silence.
    let mut live = Live::new(&format!("{}{LATE_READ}", super::confirming::TWO_PLANES), 2);
    let places = "--place 2-5=0 --place 7-9=0 --place 0-1=1 --place 6=1";
    let options = format!("{places} --pace 500us --silence 15s");
    let (zombies, delivered) = live.replace_paused(&[0, 1, 6], &options);
    live.kill(8);
    live.kill_and_empty(&[4]);
    zombies[..2].iter().for_each(|&pid| signal(pid, Signal::CONT));
    live.restart_together(&[4]);
    wait_for("both to call", || (live.node(4)["neighbours_up"] == 2).then_some(()));
    signal(zombies[2], Signal::KILL);
    live.expect_no_more_than(&delivered, &[0, 1, 6]);
}

#[test]
fn a_rack_that_runs_on_beside_its_replacement_is_the_only_one_to_deliver() {
    // The rack's leaf is on its hosts' machine, or on a second one that is replaced too.
    for machines in [2, 3] {
        let mut live = Live::new(&format!("{TWO_RACKS}{LATE_READ}"), machines);
        let addresses = super::confirming::addresses;
        let (rest, old, new) = (addresses(1), addresses(machines - 1), addresses(machines - 1));
        let (last, dirs) = (machines - 1, live.dirs.clone());
        let places = format!("--place 2-3=0 --place 5-7=0 --place 0-1=1 --place 4={last}");
        // A pause that is shorter than the silence, and dead spines, stand in for a cut.
        let options = format!("{places} --pace 500us --silence 60s");
        let folders = Vec::from_iter(dirs.iter().map(String::as_str).zip(0..));
        live.up_on_machines(&format!("{rest},{old}"), &folders, &options);
        live.wait_for_simulated_time(10);
        let zombies = [0, 1, 4].map(|id| live.node(id)["pid"].as_u64().unwrap() as u32);
        zombies.into_iter().for_each(|pid| signal(pid, Signal::STOP));

        let replacements = &[("new-1", 1), ("new-2", 2)][..last];
        live.dirs.splice(..0, replacements.iter().map(|(dir, _)| dir.to_string()));
        live.up_on_machines(&format!("{rest},{new}"), replacements, &options);
        // A restart must not make them forget what they are.
        live.test_dir.call(&format!("live restart 4 --dir new-{last}")).exits(0);
        live.test_dir.call("live restart 0 --dir new-1").exits(0);
        live.test_dir.call("live restart 1 --dir new-1").exits(0);
        let micros = live.node(2)["fabric_time_ns"].as_u64().unwrap() / 1000;
        live.wait_for_clocks(&[0, 1, 6, 7], micros.max(2000) + 500);
        for dir in live.dirs.drain(..last) {
            live.test_dir.call(&format!("live down --dir {dir}")).exits(0);
        }

        [6, 7].into_iter().for_each(|id| live.kill(id));
        zombies.into_iter().for_each(|pid| signal(pid, Signal::CONT));
        live.wait_for_clocks(&[0, 1], 2500);
        dirs.iter().for_each(|dir| _ = live.test_dir.call(&format!("live down --dir {dir}")));
        for (id, machine) in [(0, 1), (1, 1), (4, last)] {
            let disk = live.test_dir.path(&format!("machine-{machine}/nodes/{id}"));
            std::fs::rename(disk, live.disk(id)).unwrap();
        }
        live.down_and_check();
        assert!(live.rows("deliveries").len() <= 1);
    }
}

#[test]
fn a_replaced_machines_load_waits_for_an_operator_and_is_then_delivered_once() {
    for places in ["--place 4=1", ""] {
        let live = Live::new(&format!("{TWO_RACKS}{LATE_READ}"), 2);
        let (addresses, options) =
            (super::confirming::addresses(2), format!("{places} --pace 500us"));
        let folders = [("machine-0", 0), ("machine-1", 1)];
        let call = |args: &str| live.test_dir.call(&format!("live {args} --dir machine-1"));
        live.up_on_machines(&addresses, &folders, &options);
        live.wait_for_simulated_time(10);
        call("gone 0").exits(2).complains("host-0 is running");
        call("down").exits(0);
        std::fs::remove_dir_all(live.test_dir.path("machine-1")).unwrap();
        live.up_on_machines(&addresses, &folders[1..], &options);
        let asks = || live.node(0)["warning"].to_string().contains("`live gone host-0`");
        wait_for("its warning", || asks().then_some(()));
        // Clients need not wait.
        live.deliver((1, 0), 0..1);
        call("gone host-0").exits(0);
        let delivered = wait_for("the load to end", || {
            let micros = live.node(2)["fabric_time_ns"].as_u64().unwrap() / 1000;
            live.wait_for_simulated_time(micros.max(2000) + 500);
            call("down").exits(0);
            let table = live.test_dir.call("export machine-1/record messages").exits(0).stdout;
            call("up").exits(0);
            let is_load = |row: &&str| row.contains(",delivered") && !row.contains("client");
            Some(table.lines().skip(1).filter(is_load).count()).filter(|&count| count > 0)
        });
        assert_eq!(delivered, 1);
    }
}

#[test]
fn hosts_with_a_cable_between_them_carry_the_load_though_one_loses_its_disk() {
    let (pair, tor) =
        ("{ role = 'host', names = ['a', 'b'] }", "{ role = 'switch', names = ['s'] }");
    let (direct, uplinks) = ("{ a = 'a', b = 'b' }", "{ a = 'a', b = 's' }, { a = 'b', b = 's' }");
    for (devices, cables) in [
        (pair.to_owned(), direct.to_owned()),
        (format!("{pair}, {tor}"), format!("{direct}, {uplinks}")),
    ] {
        let scenario = format!(
            "schemes = ['pfc-only']
            topology = {{ kind = 'cables', devices = [{devices}], cables = [{cables}] }}
            {}",
            READS.replace("1-3", "1")
        );
        let live = Live::up(&scenario, "--pace 200us");
        live.wait_for_simulated_time(200);
        live.kill_and_empty(&[0]);
        live.call("restart 0").exits(0);
        live.expect_whole_load();
    }
}

#[test]
fn machines_that_are_replaced_before_the_fabric_has_got_past_its_start_know_what_they_are() {
    // Two round trips take over twenty minutes. The leaf is on its hosts' machine, or on the first.
    let scenario = TWO_RACKS.replace("spines = 2", "spines = 2\ndelay = '100us'");
    for (leaf, replaced) in [(1, 1..2), (0, 0..2)] {
        let live = Live::new(&format!("{scenario}{LATE_READ}"), 3);
        let addresses = super::confirming::addresses(3);
        let places = format!("--place 0-1=1 --place 4={leaf} --place 5=0 --place 2-3,6-7=2");
        let options = format!("{places} --pace 1us");
        let folders = [("machine-0", 0), ("machine-1", 1), ("machine-2", 2)];
        live.up_on_machines(&addresses, &folders, &options);
        live.test_dir.call("live gone 0 --dir machine-1").exits(2).complains("is running");
        for (dir, _) in &folders[replaced.clone()] {
            live.test_dir.call(&format!("live down --dir {dir}")).exits(0);
            std::fs::remove_dir_all(live.test_dir.path(dir)).unwrap();
        }
        live.up_on_machines(&addresses, &folders[replaced], &options);
        let asks = || live.node(0)["warning"].to_string().contains("`live gone host-0`");
        wait_for("its warning", || asks().then_some(()));
    }
}

#[test]
fn a_replaced_nic_that_returns_to_a_new_leaf_is_the_only_one_to_deliver() {
    let mut live = Live::new(&format!("{TWO_RACKS}{LATE_READ}"), 3);
    live.dirs.extend(["new-hosts".into(), "new-leaf".into()]);
    let [rest, hosts, leaf, new_hosts, new_leaf] = [1; 5].map(super::confirming::addresses);
    // A pause that is shorter than the silence stands in for a cut.
    let options = "--place 2-3,5-7=0 --place 0-1=1 --place 4=2 --pace 200us --silence 300s";
    let call = |args: &str, dir: &str| live.test_dir.call(&format!("live {args} --dir {dir}"));
    let nodes = |dir: &str| {
        let status: Value = serde_json::from_str(&call("status --json", dir).stdout).unwrap();
        status["nodes"].as_array().unwrap().clone()
    };
    let wait_for_clock = |dir: &str, micros: u64| {
        let has_passed = |node: &Value| node["fabric_time_ns"].as_u64().unwrap() > micros * 1000;
        wait_for("time to pass", || nodes(dir).iter().all(has_passed).then_some(()));
    };
    let deliveries_at = |dir: &str| {
        wait_for_clock(dir, 2500);
        call("down", dir).exits(0);
        let table = live.test_dir.call(&format!("export {dir}/record deliveries")).exits(0).stdout;
        table.lines().skip(1).count()
    };
    // The two leaves cannot share an address here, so the first hosts know only the second's.
    for (machine, leaf) in [&leaf, &new_leaf, &leaf].into_iter().enumerate() {
        let spread =
            format!("--machines {rest},{hosts},{leaf} --machine {machine} {}", super::TOKEN);
        let up = format!("up scenario.toml {spread} --base-port 20000 {options} --wait 1s");
        call(&up, &format!("machine-{machine}")).exits(3);
    }
    wait_for("the id", || live.test_dir.path("machine-1/nodes/0/marks").exists().then_some(()));
    call("down", "machine-1");

    live.up_on_machines(&format!("{rest},{new_hosts},{leaf}"), &[("new-hosts", 1)], options);
    wait_for_clock("new-hosts", 50);
    let cut_off = ["new-hosts", "machine-2"].into_iter().flat_map(nodes);
    let cut_off = Vec::from_iter(cut_off.map(|node| node["pid"].as_u64().unwrap() as u32));
    cut_off.iter().for_each(|&pid| signal(pid, Signal::STOP));
    let returning = [("machine-1", 1), ("new-leaf", 2)];
    live.up_on_machines(&format!("{rest},{hosts},{new_leaf}"), &returning, options);
    let first = deliveries_at("machine-1");
    ["new-leaf", "machine-0"].into_iter().for_each(|dir| _ = call("down", dir));
    cut_off.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    assert!(first + deliveries_at("new-hosts") <= 1, "it was delivered twice");
}

#[test]
fn two_machines_that_each_go_on_with_a_replacement_for_the_other_deliver_only_once() {
    let mut live = Live::new(&format!("{TWO_RACKS}{LATE_READ}"), 2);
    live.dirs.extend(["new-0".into(), "new-1".into()]);
    let addresses = super::confirming::addresses(2);
    let call = |args: &str, dir: &str| live.test_dir.call(&format!("live {args} --dir {dir}"));
    let run_until = |micros: u64, [first, second]: [&str; 2]| {
        live.up_on_machines(&addresses, &[(first, 0), (second, 1)], "--pace 500us");
        let has_passed = |node: &Value| node["fabric_time_ns"].as_u64().unwrap() > micros * 1000;
        wait_for("time to pass", || {
            let status = call("status --json", second).stdout;
            let status: Value = serde_json::from_str(&status).unwrap();
            status["nodes"].as_array().unwrap().iter().all(has_passed).then_some(())
        });
        [first, second].into_iter().for_each(|dir| _ = call("down", dir).exits(0));
        let table = live.test_dir.call(&format!("export {second}/record deliveries")).exits(0);
        Vec::from_iter(table.stdout.lines().skip(1).map(str::to_owned))
    };
    run_until(10, ["machine-0", "machine-1"]);
    // Each pair sees only that one machine has lost its folder, and that all other nodes are up.
    let mut deliveries = run_until(2500, ["machine-0", "new-1"]);
    deliveries.extend(run_until(2500, ["new-0", "machine-1"]));
    deliveries.dedup();
    assert!(deliveries.len() <= 1, "it was delivered twice: {deliveries:?}");
}

#[test]
fn a_machine_that_has_lost_only_its_nodes_folders_carries_its_load_without_an_operator() {
    let live = Live::new(&format!("{TWO_RACKS}{LATE_READ}"), 2);
    let (addresses, options) = (super::confirming::addresses(2), "--pace 500us");
    let folders = [("machine-0", 0), ("machine-1", 1)];
    live.up_on_machines(&addresses, &folders, options);
    live.wait_for_simulated_time(10);
    live.test_dir.call("live down --dir machine-1").exits(0);
    std::fs::remove_dir_all(live.test_dir.path("machine-1/nodes")).unwrap();
    live.up_on_machines(&addresses, &folders[1..], options);
    live.test_dir.call("live gone 0 --dir machine-1").exits(2).complains("host-0 is running");
    [0, 1].into_iter().for_each(|host| live.wait_until_load_waits(host, false));
    let micros = live.node(2)["fabric_time_ns"].as_u64().unwrap() / 1000;
    live.wait_for_clocks(&[0, 1], micros.max(2000) + 500);
    live.test_dir.call("live down --dir machine-1").exits(0);
    let table = live.test_dir.call("export machine-1/record deliveries").exits(0).stdout;
    assert_eq!(table.lines().skip(1).count(), 1);
}

#[test]
fn a_rack_that_restarts_at_its_old_time_does_not_fail_its_load_as_it_catches_up() {
    let load =
        "[[reads]]\nservers = '0-1'\nclients = '2'\nbytes = '10kB'\ncount = 60\nevery = '200us'";
    let options = "--pace 1ms --set topology.delay=10us --set nic.give_up_after=30ms";
    let live = Live::up(&format!("{TWO_RACKS}{load}"), options);
    [0, 1, 4, 6, 7].into_iter().for_each(|id| live.kill(id));
    let clock = |id| live.node(id)["fabric_time_ns"].as_u64().unwrap();
    wait_for("a long outage", || (clock(2) > clock(0) + 31_000_000).then_some(()));
    // Without a spine, the rack can only go on from the time of its disks.
    let restart = |id| live.test_dir.start(&format!("live restart {id} --dir machine-0"));
    let (old_time, _restarts) = (clock(0), [4, 0, 1].map(restart));
    wait_for("the rack to run", || (clock(0) > old_time + 500_000).then_some(()));
    live.call("up").exits(0);
    live.wait_for_simulated_time(clock(2) / 1000);
    live.expect_whole_load();
}

#[test]
fn a_replacement_delivers_nothing_again_that_its_rack_did_before_or_while_it_was_cut_off() {
    // Every few steps has a delivery, so some are on their way to the spines when the rack is cut off.
    let load =
        "[[reads]]\nservers = '1'\nclients = '0'\nbytes = '1kB'\ncount = 3000\nevery = '1us'";
    let live = Live::new(&format!("{TWO_RACKS}{load}"), 2);
    let addresses = super::confirming::addresses(2);
    let options = "--place 2-3,5-7=0 --place 0-1,4=1 --pace 500us";
    let folders = [("machine-0", 0), ("machine-1", 1)];
    let call = |args: &str| live.test_dir.call(&format!("live {args} --dir machine-1"));
    let delivered = || {
        call("down").exits(0);
        live.test_dir.call("check machine-1/record").exits(3);
        column(&live.test_dir.call("export machine-1/record deliveries").exits(0).stdout, "id")
    };
    live.up_on_machines(&addresses, &folders, options);
    live.wait_for_simulated_time(100);
    [6, 7].into_iter().for_each(|id| live.signal(id, Signal::STOP));
    live.wait_for_clocks(&[0, 1], 3100);
    // What the spines have not read is lost with them.
    [6, 7].into_iter().for_each(|id| live.kill(id));
    let earlier = delivered();
    std::fs::remove_dir_all(live.test_dir.path("machine-1")).unwrap();

    live.up_on_machines(&addresses, &folders, options);
    live.wait_until_load_waits(0, true);
    call("gone 0").exits(0);
    [0, 1].into_iter().for_each(|host| live.wait_until_load_waits(host, false));
    let resumed_at = live.node(0)["fabric_time_ns"].as_u64().unwrap() / 1000;
    live.wait_for_clocks(&[0, 1], resumed_at.max(3000) + 1000);
    assert_eq!(delivered().len(), 3000);
    // The replacement's record has the spines' copies of the earlier rows, at their earlier times.
    let table = live.test_dir.call("export machine-1/record deliveries").stdout;
    let is_early = |time: &&String| time.parse::<f64>().unwrap() < 3_100_000.0;
    let copied = column(&table, "at_ns").iter().filter(is_early).count();
    assert!((1..=copied).contains(&earlier.len()), "{} rows, {copied} copies", earlier.len());
}

#[test]
fn a_load_of_many_blocks_of_outcomes_is_delivered_once_whatever_disks_return() {
    let load = "[[background]]\nhosts = 4\nbytes = '200B'\nload = 0.05\nduration = '600us'";
    let live = Live::up(&format!("{TWO_RACKS}{load}"), "--pace 500us");
    live.wait_for_simulated_time(300);
    let images = [0, 4].map(|id| (id, live.copy_disk(id)));
    live.wait_for_simulated_time(700);
    live.call("restart 4").exits(0);
    images.iter().for_each(|(id, _)| live.kill(*id));
    images.iter().for_each(|(id, image)| live.replace_disk(*id, image));
    live.call("up").exits(0);
    live.kill_and_empty(&[1, 6, 7]);
    live.call("up").exits(0);
    live.expect_whole_load();
    assert!(live.rows("deliveries").len() > 6000);
}

#[test]
fn a_plane_that_leaves_the_machine_only_beyond_its_spine_carries_the_load_and_keeps_its_outcomes() {
    // Hosts 0 and 1, leaf 9 and its spine 13 are on the second machine. Their leaf 6 and leaf 10 are on the first.
    let scenario = "schemes = ['pfc-only']
        servers = { count = 6, gpus = 1, domain = 1 }
        topology = { kind = 'multi-plane', servers_per_leaf = 2, spines = 1, rate = '100Gbps' }
        reads = [{ servers = '1', clients = '0', bytes = '10kB', count = 50, every = '20us' }]";
    let live = Live::new(scenario, 2);
    let (addresses, options) = (super::confirming::addresses(2), "--pace 300us");
    let folders = [("machine-0", 0), ("machine-1", 1)];
    let call = |args: &str| live.test_dir.call(&format!("live {args} --dir machine-1"));
    let recorded = |table: &str, name: &str| {
        let text = live.test_dir.call(&format!("export machine-1/record {table}")).exits(0).stdout;
        column(&text, name)
    };
    live.up_on_machines(&addresses, &folders, options);
    live.wait_for_simulated_time(50);
    live.kill(6);
    live.wait_for_clocks(&[0, 1], 3000);
    call("down").exits(0);
    let delivered_at = recorded("deliveries", "at_ns");
    assert_eq!(delivered_at.len(), 50);

    // Only leaf 10 can tell a replacement of the deliveries since leaf 6 died.
    std::fs::remove_dir_all(live.test_dir.path("machine-1")).unwrap();
    live.up_on_machines(&addresses, &folders, options);
    live.wait_until_load_waits(0, true);
    call("gone 0").exits(0);
    [0, 1].into_iter().for_each(|host| live.wait_until_load_waits(host, false));
    let resumed_at = live.node(0)["fabric_time_ns"].as_u64().unwrap() / 1000;
    live.wait_for_clocks(&[0, 1], resumed_at.max(3000) + 500);
    call("down").exits(0);
    assert_eq!(recorded("deliveries", "at_ns"), delivered_at);
}
