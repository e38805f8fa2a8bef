//! The record stays true across restarts and lost disks.

use super::*;

#[test]
fn the_counters_cover_every_time_that_a_fabric_was_up() {
    let live = Live::up(TWO_RACKS, "");
    let received_bytes = || {
        live.call("down").exits(0);
        let sum = |table| -> u64 {
            let text = live.test_dir.call(&format!("export machine-0/record {table}")).stdout;
            let mut rows = text.lines().map(|row| Vec::from_iter(row.split(',')));
            let column = rows.next().unwrap().iter().position(|&it| it == "received_bytes");
            let of_host = rows.filter(|row| row[0] == "2");
            of_host.map(|row| row[column.unwrap()].parse::<u64>().unwrap()).sum()
        };
        [sum("ports"), sum("port_priorities")]
    };
    live.post((0, 2), 3..4);
    live.expect(2, 3..4);
    let first = received_bytes();
    live.call("up").exits(0);
    live.post((0, 2), 4..5);
    live.expect(2, 4..5);
    for (first, both) in first.into_iter().zip(received_bytes()) {
        assert!(first >= 300_000 && both >= first + 20_000, "{first} and then {both}");
    }
}

#[test]
fn a_pause_beyond_the_bound_is_in_the_record_once_whether_or_not_its_node_is_killed() {
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 2 }
        watchdog = { action = 'off', bound = '200us' }
        faults = [{ kind = 'pause_storm', a = 'host-0', at = '10us' }]";
    for is_killed in [true, false] {
        let live = Live::up(scenario, "--silence 600s");
        live.wait_for_simulated_time(250);
        if is_killed {
            live.kill(2);
        }
        live.call("down").exits(0);
        live.test_dir.call("check machine-0/record").exits(1).prints("pauses beyond the bound: 1");
        assert_eq!(live.rows("pauses").len(), 1);
    }
}

#[test]
fn messages_whose_receiver_has_lost_its_rows_are_not_called_lost() {
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 2, spines = 2 }
        reads = [{ servers = '1-3', clients = '0', bytes = '10kB', within = '1us' }]";
    // The receiver's leaf and the spines have copies of its rows.
    for lost in [&[0, 8, 10, 11][..], &[0]] {
        for does_return in [true, false] {
            let live = Live::up(scenario, "--silence 600s");
            live.wait_for_simulated_time(100);
            lost.iter().for_each(|&id| live.kill(id));
            lost.iter().for_each(|&id| std::fs::remove_dir_all(live.disk(id)).unwrap());
            if does_return {
                live.call("up").exits(0);
            }
            live.down_and_check();
            if lost.len() > 1 {
                live.test_dir.call("check machine-0/record").prints("; 3 not judged");
            } else {
                assert_eq!(live.rows("deliveries").len(), 3);
            }
        }
    }
}

#[test]
fn the_record_names_the_build_that_ran_the_nodes() {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..1);
    live.down_and_check();
    let summary = std::fs::read(live.test_dir.path("machine-0/record/summary.json")).unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&summary).unwrap()["build"], fabric_study::BUILD);
}

#[test]
fn a_copy_of_a_journal_that_cannot_be_read_is_not_passed_over() {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..1);
    live.down_and_check();
    let journal = live.disk(0).join("journal");
    std::fs::remove_file(&journal).unwrap();
    // Not even root can look up a link to itself, or read a folder as a file.
    std::os::unix::fs::symlink(&journal, &journal).unwrap();
    live.call("down").exits(3).complains("cannot read").complains("nodes/0/journal");
    std::fs::remove_file(&journal).unwrap();
    std::fs::create_dir(&journal).unwrap();
    live.call("down").exits(3).complains("cannot read").complains("nodes/0/journal");
    std::fs::remove_dir(&journal).unwrap();
    live.down_and_check();
}

#[test]
fn each_down_does_not_list_the_messages_that_are_still_to_come_again() {
    let load =
        "[[reads]]\nservers = '0'\nclients = '2'\ncount = 2000\nwithin = '100s'\nbytes = '1kB'\n";
    let live = Live::up(&format!("{TWO_RACKS}{load}"), "");
    let size_after_down = || {
        live.call("down").exits(0);
        assert_eq!(live.rows("messages").len(), 2000);
        live.disk(0).join("diary").metadata().unwrap().len()
    };
    let first = size_after_down();
    live.call("up").exits(0);
    assert!(size_after_down() < first + first / 10);
}

#[test]
fn a_disk_that_is_lost_or_rolled_back_takes_no_drop_out_of_the_record() {
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 5 }
        switch = { buffer = '1MB', headroom = '5kB', xoff = '20kB' }
        reads = [{ servers = '1-4', clients = '0', bytes = '100kB' }]";
    let live = Live::up(scenario, "");
    live.wait_for_simulated_time(300);
    let drops = || {
        live.call("down").exits(0);
        live.test_dir.call("check machine-0/record").exits(1);
        live.rows("drops")
    };
    let first = drops();
    live.replace_disk(5, &Default::default());
    for _ in 0..2 {
        live.call("up").exits(0);
        let later = drops();
        assert!(!first.is_empty() && later.starts_with(&first), "{first:?} and then {later:?}");
    }

    // An earlier build has kept no entries, so its record stays.
    std::fs::remove_file(live.test_dir.path("machine-0/recorded")).unwrap();
    live.replace_disk(5, &Default::default());
    live.call("down").exits(0);
    live.test_dir.call("check machine-0/record-before-upgrade").exits(1);
}

#[test]
fn a_capture_of_a_fabric_with_clients_is_refused_without_blaming_the_build() {
    let load = "[[reads]]\nservers = '1'\nclients = '3'\nbytes = '1kB'\n";
    let live = Live::up(&format!("{TWO_RACKS}{load}"), "");
    live.deliver((0, 2), 0..1);
    live.call("down").exits(0);
    let export = live.test_dir.call("export machine-0/record pcap --port 0 --out capture.pcap");
    export.exits(2).complains("neither this live fabric's clients");
}
