//! Nothing goes wrong among nodes that have not failed, whatever else the fabric does.

use fabric_messaging::limits::CLIENTS;
use fabric_messaging::protocol::State;
use rustix::fs::{FlockOperation, fcntl_lock};

use super::*;

impl Live {
    /// Hands `src` a message of so many bytes for each key, and waits until it has accepted them.
    fn offer(&self, (src, dst): (u32, u32), messages: &[(&str, usize)]) -> Client {
        self.offer_at(3, (src, dst), messages)
    }

    fn offer_at(&self, priority: u8, (src, dst): (u32, u32), messages: &[(&str, usize)]) -> Client {
        let mut client = Client::connect(&self.nic(src)).unwrap();
        for &(key, bytes) in messages {
            let (key, payload) = (key.to_owned(), vec![0; bytes].into());
            client.request(&Request::Send(Outgoing { key, dst, priority, payload })).unwrap();
        }
        for _ in messages {
            assert!(matches!(client.reply().unwrap(), Reply::Accepted { .. }));
        }
        client
    }

    fn clock_ns(&self, id: u32) -> u64 {
        self.node(id)["fabric_time_ns"].as_u64().unwrap()
    }
}

#[track_caller]
fn assert_delivered(client: &mut Client) {
    let reply = client.reply().unwrap();
    assert!(matches!(reply, Reply::Ended { outcome: Outcome::Delivered, .. }), "{reply:?}");
}

#[test]
fn a_receipt_does_not_wait_behind_the_data_that_goes_the_same_way() {
    // At 100 Mb/s, 1 MB takes 80 ms. It waits in its NIC's send queue, and fills the switch's queue.
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 3, rate = '100Mbps', delay = '20us' }
        switch.buffer = '16MB'
        nic.give_up_after = '20ms'";
    let live = Live::up(scenario, "--pace 4ms --silence 600s");
    let _large = [1, 2].map(|src| live.offer((src, 0), &[("large", 1_000_000)]));
    live.wait_for_simulated_time(live.clock_ns(0) / 1000 + 30_000);
    assert_delivered(&mut live.offer((0, 1), &[("small", 5)]));
}

#[test]
fn messages_to_and_from_a_slow_receiver_do_not_fail_while_it_empties_its_buffer() {
    // At 20 Mb/s, 200 kB take 80 ms.
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 3, rate = '100Mbps', delay = '20us' }
        switch.buffer = '16MB'
        nic = { give_up_after = '20ms', slow_receivers = [{ hosts = '0', rate = '20Mbps' }] }";
    let live = Live::up(scenario, "--pace 4ms --silence 600s");
    let _large = live.offer((1, 0), &[("large", 200_000)]);
    live.wait_for_simulated_time(live.clock_ns(0) / 1000 + 16_000);
    for mut client in [(0, 2), (2, 0)].map(|ends| live.offer(ends, &[("small", 5)])) {
        assert_delivered(&mut client);
    }
}

#[test]
fn a_message_does_not_fail_while_its_nic_serves_a_strict_priority() {
    // At 100 Mb/s, 600 kB take 48 ms.
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 3, rate = '100Mbps', delay = '20us' }
        nic.give_up_after = '20ms'";
    let live = Live::up(scenario, "--pace 4ms --silence 600s");
    let (key, payload) = ("large".to_owned(), vec![0; 600_000].into());
    let mut large = Client::connect(&live.nic(0)).unwrap();
    large.request(&Request::Send(Outgoing { key, dst: 1, priority: 6, payload })).unwrap();
    assert!(matches!(large.reply().unwrap(), Reply::Accepted { .. }));
    assert_delivered(&mut live.offer((0, 2), &[("small", 5)]));
}

/// Hosts 1 and 2 send to host 0 at `priority`, and then host 3 sends it a few bytes. Nothing may fail.
fn send_behind_a_long_queue(priority: u8, sets: &str) {
    // At 100 Mb/s, the 500 kB that queue at the switch take 40 ms.
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 4, rate = '100Mbps', delay = '20us' }
        switch.buffer = '16MB'
        nic.give_up_after = '20ms'";
    let live = Live::up(scenario, &format!("--pace 4ms --silence 600s {sets}"));
    let large = [1, 2].map(|src| {
        let (key, payload) = ("large".to_owned(), vec![0; 500_000].into());
        let mut client = Client::connect(&live.nic(src)).unwrap();
        client.request(&Request::Send(Outgoing { key, dst: 0, priority, payload })).unwrap();
        assert!(matches!(client.reply().unwrap(), Reply::Accepted { .. }));
        client
    });
    live.wait_for_simulated_time(live.clock_ns(0) / 1000 + 28_000);
    assert_delivered(&mut live.offer((3, 0), &[("small", 5)]));
    large.into_iter().for_each(|mut client| assert_delivered(&mut client));
}

#[test]
fn a_message_that_waits_in_a_queue_does_not_fail_without_the_lossless_watchdog() {
    send_behind_a_long_queue(3, "--set watchdog.action=off");
}

#[test]
fn keepalives_do_not_wait_behind_data_at_the_priority_of_cnps() {
    send_behind_a_long_queue(6, "");
}

#[test]
fn keepalives_do_not_wait_behind_data_at_a_strict_priority_above_theirs() {
    send_behind_a_long_queue(7, "--set priorities.strict=[6,7]");
}

#[test]
fn keepalives_do_not_wait_behind_data_if_the_priority_of_cnps_is_lossless() {
    send_behind_a_long_queue(3, "--set nic.cnp_priority=3");
}

#[test]
fn a_message_that_waits_in_a_queue_does_not_fail_if_its_sender_resends_instead_of_probing() {
    send_behind_a_long_queue(3, "--set nic.rto=15ms");
}

#[test]
fn a_receipt_does_not_wait_for_a_pause_although_every_priority_is_lossless() {
    // At 2 Mb/s, host 0 takes 60 ms for 15 kB. So the pauses that reach host 1 are long.
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 3, rate = '100Mbps', delay = '20us' }
        priorities.lossless = [0, 1, 2, 3, 4, 5, 6, 7]
        switch.xoff = '30kB'
        watchdog.action = 'off'
        nic.receive_buffer = '30kB'
        nic.give_up_after = '20ms'
        nic.slow_receivers = [{ hosts = '0', rate = '2Mbps' }]";
    let live = Live::up(scenario, "--pace 4ms --silence 600s");
    let _large = live.offer_at(6, (1, 0), &[("large", 1_000_000)]);
    live.wait_for_simulated_time(live.clock_ns(0) / 1000 + 12_000);
    for key in ["first", "second"] {
        assert_delivered(&mut live.offer((2, 1), &[(key, 5)]));
    }
}

#[test]
fn a_message_does_not_fail_while_a_strict_priority_keeps_it_paused_without_a_watchdog() {
    // At 100 Mb/s, the strict data takes 64 ms, and the switch's whole buffer only 16 ms.
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 3, rate = '100Mbps', delay = '20us' }
        switch.buffer = '200kB'
        watchdog.action = 'off'
        nic = { receive_buffer = '10kB', give_up_after = '20ms' }";
    let live = Live::up(scenario, "--pace 4ms --silence 600s");
    let _strict = live.offer_at(6, (1, 0), &[("strict", 800_000)]);
    assert_delivered(&mut live.offer((2, 0), &[("starved", 100_000)]));
}

/// A fabric without a watchdog, in which three switches lie between hosts 0 and 1 and hosts 2 and 3.
fn two_racks_without_a_watchdog(more: &str) -> Live {
    let scenario = format!(
        "schemes = ['pfc-only']
        switch = {{ buffer = '200kB', xoff = '20kB' }}
        watchdog.action = 'off'
        {more}
        [topology]
        kind = 'clos'
        hosts_per_leaf = 2
        leaves = 2
        spines = 1
        rate = '100Mbps'
        delay = '20us'"
    );
    Live::up(&scenario, "--pace 5ms --silence 600s")
}

#[test]
fn a_message_does_not_fail_while_a_strict_priority_off_its_path_keeps_it_paused() {
    // At 100 Mb/s, the strict data takes 112 ms, and the buffers of all three switches only 48 ms.
    let nic = "nic = { receive_buffer = '10kB', give_up_after = '20ms' }";
    let live = two_racks_without_a_watchdog(nic);
    let _strict = live.offer_at(6, (3, 2), &[("strict", 1_400_000)]);
    let _starved = live.offer((0, 2), &[("starved", 300_000)]);
    live.wait_for_simulated_time(live.clock_ns(0) / 1000 + 15_000);
    assert_delivered(&mut live.offer((0, 1), &[("small", 5)]));
}

#[test]
fn a_message_that_a_distant_storm_stops_does_not_wait_for_an_unrelated_slow_receiver() {
    let live = two_racks_without_a_watchdog(
        "nic = { give_up_after = '15ms', slow_receivers = [{ hosts = '3', rate = '1Mbps' }] }
        faults = [{ kind = 'pause_storm', a = 'host-2', at = '10us' }]",
    );
    let _stuck = live.offer((0, 2), &[("stuck", 300_000)]);
    live.wait_for_simulated_time(live.clock_ns(0) / 1000 + 15_000);
    let _small = live.offer((0, 1), &[("small", 5)]);
    assert_fails_in_time(&live, 0, "small", 15_000);
}

#[test]
fn a_message_fails_in_time_if_the_storm_that_stops_it_comes_from_a_slow_receiver_off_its_path() {
    let live = two_racks_without_a_watchdog(
        "nic = { give_up_after = '15ms', slow_receivers = [{ hosts = '2', rate = '1Mbps' }] }
        faults = [{ kind = 'pause_storm', a = 'host-2', at = '10us' }]",
    );
    let _stuck = live.offer((0, 2), &[("stuck", 300_000)]);
    live.wait_for_simulated_time(live.clock_ns(0) / 1000 + 15_000);
    let _small = live.offer((0, 1), &[("small", 5)]);
    assert_fails_in_time(&live, 0, "small", 15_000);
}

#[test]
fn a_message_does_not_fail_while_a_slow_receiver_off_its_path_keeps_it_paused() {
    // At 2 Mb/s, host 2 takes 40 ms for each 10 kB that it must drain before it lets more come.
    let live = two_racks_without_a_watchdog(
        "nic.give_up_after = '8ms'
        nic.receive_buffer = '20kB'
        nic.slow_receivers = [{ hosts = '2', rate = '2Mbps' }]",
    );
    let _large = live.offer((0, 2), &[("large", 300_000)]);
    live.wait_for_simulated_time(live.clock_ns(0) / 1000 + 15_000);
    let _small = live.offer((0, 1), &[("small", 5)]);
    assert_ne!(state_later(&live, 0, "small", 30_000), State::Ended(Outcome::Failed));
}

#[test]
fn a_message_that_a_storm_stops_further_on_fails_although_a_slow_receiver_pauses_its_sender() {
    let live = two_racks_without_a_watchdog(
        "nic.give_up_after = '15ms'
        nic.receive_buffer = '20kB'
        nic.slow_receivers = [{ hosts = '1', rate = '1Mbps' }]
        faults = [{ kind = 'pause_storm', a = 'host-3', at = '10us' }]",
    );
    // This is enough for the second leaf to pause the spine, and too little for the pause to spread.
    let _stuck = live.offer((1, 3), &[("stuck", 30_000)]);
    live.wait_for_simulated_time(live.clock_ns(1) / 1000 + 4000);
    let _small = live.offer((0, 2), &[("small", 5)]);
    let _large = live.offer((0, 1), &[("large", 300_000)]);
    assert_fails_in_time(&live, 0, "small", 15_000);
}

#[test]
fn messages_in_a_deadlock_do_not_wait_for_an_unrelated_slow_receiver() {
    // Five switches form a ring, and each host sends to the next but one.
    let cables = (0..5).map(|at| {
        format!("{{ a = 'h{at}', b = 's{at}' }}, {{ a = 's{at}', b = 's{}' }},", (at + 1) % 5)
    });
    let reads = (0..5)
        .map(|at| format!("{{ servers = '{at}', clients = '{}', bytes = '8MB' }},", (at + 2) % 5));
    let scenario = format!(
        "schemes = ['pfc-only']
        reads = [{}]
        switch = {{ buffer = '2MB', xoff = '20kB' }}
        watchdog.action = 'off'
        nic = {{ give_up_after = '400us', slow_receivers = [{{ hosts = '5', rate = '1Mbps' }}] }}
        [topology]
        kind = 'cables'
        devices = [
            {{ role = 'host', names = ['h0', 'h1', 'h2', 'h3', 'h4', 'slow'] }},
            {{ role = 'switch', names = ['s0', 's1', 's2', 's3', 's4'] }},
        ]
        cables = [{} {{ a = 'slow', b = 's0' }}]",
        String::from_iter(reads),
        String::from_iter(cables)
    );
    let live = Live::up(&scenario, "--silence 600s");
    live.wait_for_simulated_time(200);
    let _client = live.offer((0, 2), &[("k", 5)]);
    assert_fails_in_time(&live, 0, "k", 400);
}

#[test]
fn no_message_fails_in_a_lossy_incast_at_a_slow_receiver() {
    // The senders keep the switch's queue and the receiver's buffer full, at the priority of CNPs.
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 5, rate = '100Mbps', delay = '20us' }
        switch.queue_limit = '30kB'
        nic.receive_buffer = '30kB'
        nic.give_up_after = '8ms'
        nic.slow_receivers = [{ hosts = '0', rate = '20Mbps' }]";
    let live = Live::up(scenario, "--pace 2ms --silence 600s");
    let clients = [1, 2, 3, 4].map(|src| live.offer_at(6, (src, 0), &[("large", 30_000)]));
    clients.into_iter().for_each(|mut client| assert_delivered(&mut client));
}

/// Host 0 sends a pause storm. Host 2 is a slow receiver, which no message is for.
fn storm_beside_a_slow_receiver(watchdog: &str) -> Live {
    let scenario = format!(
        "schemes = ['pfc-only']
        topology = {{ kind = 'star', hosts = 4 }}
        switch = {{ buffer = '2MB', xoff = '30kB' }}
        nic = {{ give_up_after = '400us', slow_receivers = [{{ hosts = '2', rate = '10Mbps' }}] }}
        watchdog = {{ action = '{watchdog}', bound = '100us' }}
        faults = [{{ kind = 'pause_storm', a = 'host-0', at = '10us' }}]"
    );
    let live = Live::up(&scenario, "--silence 600s");
    live.wait_for_simulated_time(20);
    live
}

/// Asserts that a message, which has been accepted, fails within three times `nic.give_up_after`.
#[track_caller]
fn assert_fails_in_time(live: &Live, src: u32, key: &str, give_up_after_us: u64) {
    assert_eq!(state_later(live, src, key, 3 * give_up_after_us), State::Ended(Outcome::Failed));
}

/// Returns the state of a message after so much more simulated time.
fn state_later(live: &Live, src: u32, key: &str, micros: u64) -> State {
    live.wait_for_simulated_time(live.clock_ns(src) / 1000 + micros);
    let mut onlooker = Client::connect(&live.nic(src)).unwrap();
    onlooker.request(&Request::Status { key: key.to_owned() }).unwrap();
    match onlooker.reply().unwrap() {
        Reply::Status { state, .. } => state,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_message_that_a_storm_stops_does_not_wait_for_an_unrelated_slow_receiver() {
    for watchdog in ["drop", "off"] {
        let live = storm_beside_a_slow_receiver(watchdog);
        let _client = live.offer((1, 0), &[("small", 5)]);
        assert_fails_in_time(&live, 1, "small", 400);
    }
}

#[test]
fn a_message_for_a_healthy_host_fails_if_another_hosts_storm_has_its_sender_paused_for_ever() {
    let live = storm_beside_a_slow_receiver("off");
    let _large = live.offer((1, 0), &[("large", 200_000)]);
    live.wait_for_simulated_time(live.clock_ns(1) / 1000 + 400);
    let _small = live.offer((1, 3), &[("small", 5)]);
    assert_fails_in_time(&live, 1, "small", 400);
}

#[test]
fn a_message_that_is_paused_for_ever_fails_although_its_path_is_whole() {
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 2 }
        switch.buffer = '2MB'
        nic.give_up_after = '400us'
        watchdog.action = 'off'
        faults = [{ kind = 'pause_storm', a = 'host-0', at = '10us' }]";
    let live = Live::up(scenario, "--silence 600s");
    live.wait_for_simulated_time(20);
    let reply = live.offer((1, 0), &[("small", 5)]).reply().unwrap();
    assert!(matches!(reply, Reply::Ended { outcome: Outcome::Failed, .. }), "{reply:?}");
}

#[test]
fn a_message_that_is_crossing_is_not_overtaken_however_many_queue_pairs_there_are() {
    for qps in ["2", "per-message"] {
        // At 100 Mb/s, 400 kB take 32 ms.
        let scenario = "schemes = ['pfc-only']
            topology = { kind = 'star', hosts = 2, rate = '100Mbps', delay = '20us' }
            nic.give_up_after = '20ms'";
        let live = Live::up(scenario, &format!("--pace 4ms --silence 600s --set nic.qps={qps}"));
        let mut client = live.offer((0, 1), &[("large", 400_000), ("small", 1)]);
        assert_delivered(&mut client);
        assert_delivered(&mut client);
        assert_delivered(&mut live.offer((0, 1), &[("later", 1)]));
    }
}

/// A fabric whose backups' disks are as slow as its test wants. `nic.give_up_after` lasts for 4 s.
struct SlowDisks(Live);

impl SlowDisks {
    const GIVE_UP_AFTER_US: u64 = 2000;

    fn up() -> Self {
        Self::up_with("")
    }

    fn up_with(options: &str) -> Self {
        let scenario = "schemes = ['pfc-only']
            topology = { kind = 'star', hosts = 5, rate = '10Gbps', delay = '20us' }
            nic.give_up_after = '2ms'";
        let live = Live::new(scenario, 1);
        let wrapper = live.holding_syncs();
        let silence = if options.contains("--silence") { "" } else { "--silence 600s" };
        let up = format!("live up scenario.toml --pace 500us {silence} --dir machine-0");
        live.test_dir.start_under(&wrapper, &format!("{up} {options}")).wait().exits(0);
        Self(live)
    }

    /// No backup of `host` finishes a write from now on.
    fn hold(&self, host: u32) {
        self.0.test_dir.write("hold", format!("backup-{host}"));
    }

    /// Each of their writes fails from now on, after a second.
    fn spoil(&self, host: u32) {
        self.0.test_dir.write("hold", format!("backup-{host} 1000"));
    }

    /// They finish them again, after twice `nic.give_up_after`.
    fn release_later(&self) {
        self.0.wait_for_simulated_time(self.0.clock_ns(0) / 1000 + 2 * Self::GIVE_UP_AFTER_US);
        std::fs::remove_file(self.0.test_dir.path("hold")).unwrap();
    }
}

#[test]
fn a_message_does_not_fail_while_its_receivers_backups_are_writing() {
    let disks = SlowDisks::up();
    // The first must also wait for its receiver to reserve an epoch.
    for key in ["first", "second"] {
        disks.hold(1);
        let mut client = disks.0.offer((0, 1), &[(key, 5)]);
        disks.release_later();
        assert_delivered(&mut client);
    }
}

#[test]
fn a_slow_disk_at_a_nic_or_a_leaf_fails_no_message_and_holds_up_no_other_host() {
    let disks = SlowDisks::up();
    let live = &disks.0;
    live.deliver((0, 1), 0..1);
    // The second is sent only once the end of the first is stored, because that fills the window.
    for (round, file) in
        ["nodes/1/journal", "nodes/0/journal", "nodes/5/marks"].into_iter().enumerate()
    {
        let (large, small) = (format!("large-{round}"), format!("small-{round}"));
        let mut client = live.offer((0, 1), &[(&large, 1 << 20), (&small, 5)]);
        live.test_dir.write("hold", file);
        if !file.ends_with("marks") {
            live.deliver((2, 3), round as u64..round as u64 + 1);
        }
        disks.release_later();
        assert_delivered(&mut client);
        assert_delivered(&mut client);
    }
}

#[test]
fn a_node_whose_turn_outlasts_the_silence_keeps_its_links() {
    let load = "reads=[{servers='1',clients='0',bytes='1kB',count=1000,every='100us'}]";
    let disks = SlowDisks::up_with(&format!("--silence 3s --set {load}"));
    let live = &disks.0;
    // A delivery of the load is synced within its turn.
    live.test_dir.write("hold", "nodes/0/diary");
    std::thread::sleep(Duration::from_secs(8));
    std::fs::remove_file(live.test_dir.path("hold")).unwrap();
    live.deliver((1, 0), 0..1);
    live.down_and_check();
    assert_eq!(live.rows("faults"), [""; 0]);
}

#[test]
fn recv_gives_up_a_nic_whose_disk_hangs_although_it_has_no_room_for_a_greeting() {
    let disks = SlowDisks::up();
    let live = &disks.0;
    live.deliver((1, 0), 0..1);
    let (mut receiver, _) = live.ask(0, Request::Receive { after: None });
    assert!(matches!(receiver.reply().unwrap(), Reply::Message(_)));
    let nic = Nic { patience: Duration::from_secs(2), ..live.nic(0) };
    let mut impatient = Client::connect(&nic).unwrap();
    let nic = live.nic(0);
    let _others = Vec::from_iter((2..CLIENTS).map(|_| Client::connect(&nic).unwrap()));
    live.test_dir.write("hold", "nodes/0/journal");
    receiver.request(&Request::Acknowledge { position: 1 }).unwrap();
    std::thread::spawn(move || receiver.reply());
    let ended = std::thread::spawn(move || impatient.reply());
    wait_for("it to give up", || ended.is_finished().then_some(()));
    assert!(ended.join().unwrap().unwrap_err().to_string().contains("does not answer"));
    std::fs::remove_file(live.test_dir.path("hold")).unwrap();
}

#[test]
fn a_receipt_that_a_restart_has_lost_is_asked_for_in_time_however_long_the_rto_is() {
    let disks = SlowDisks::up_with("--set nic.rto=67ms --set nic.give_up_after=16ms");
    let live = &disks.0;
    live.deliver((0, 1), 0..1);
    disks.hold(1);
    let mut client = live.offer((0, 1), &[("unconfirmed", 5)]);
    let journal = || std::fs::read(live.disk(1).join("journal")).unwrap();
    wait_for("its arrival", || journal().windows(11).position(|it| it == b"unconfirmed"));
    // By then its sender has the ACK, and waits only for the receipt.
    live.wait_for_simulated_time(live.clock_ns(1) / 1000 + 300);
    live.kill(1);
    std::fs::remove_file(live.test_dir.path("hold")).unwrap();
    live.call("restart 1").exits(0);
    assert_delivered(&mut client);
}

#[test]
fn a_message_does_not_fail_while_its_senders_backups_are_writing() {
    let disks = SlowDisks::up();
    // The second is sent only once the end of the first is stored, because that fills the window.
    disks.hold(1);
    let mut client = disks.0.offer((0, 1), &[("large", 1 << 20), ("small", 5)]);
    disks.hold(0);
    assert_eq!(Receiver::new(disks.0.nic(1), None).receive().unwrap().key, "large");
    disks.release_later();
    assert_delivered(&mut client);
    assert_delivered(&mut client);
}

#[test]
fn a_message_fails_in_time_if_every_write_of_its_receivers_backups_fails_slowly() {
    let disks = SlowDisks::up();
    let mut receiver = Receiver::new(disks.0.nic(1), None);
    assert_delivered(&mut disks.0.offer((0, 1), &[("before", 5)]));
    disks.spoil(1);
    let _client = disks.0.offer((0, 1), &[("unconfirmed", 5)]);
    assert_fails_in_time(&disks.0, 0, "unconfirmed", SlowDisks::GIVE_UP_AFTER_US);
    std::fs::remove_file(disks.0.test_dir.path("hold")).unwrap();
    for key in ["before", "unconfirmed"] {
        assert_eq!(receiver.receive().unwrap().key, key);
    }
    // Backups that have stored something again may be slow again.
    disks.hold(1);
    let mut client = disks.0.offer((0, 1), &[("after", 5)]);
    disks.release_later();
    assert_delivered(&mut client);
}

#[test]
fn the_part_that_is_behind_when_two_parts_meet_keeps_its_links_and_drops_nothing() {
    // Hosts 0 and 1 talk through switch 3. Switch 4 joins them to switch 5 and host 2.
    let scenario = "schemes = ['pfc-only']
        background = [{ hosts = '0-1', load = 0.6, bytes = '100kB', duration = '20ms' }]
        [topology]
        kind = 'cables'
        devices = [
            { role = 'host', names = ['h0', 'h1', 'h2'] },
            { role = 'switch', names = ['main', 'bridge', 'edge'] },
        ]
        cables = [
            { a = 'h0', b = 'main' }, { a = 'h1', b = 'main' }, { a = 'main', b = 'bridge' },
            { a = 'bridge', b = 'edge' }, { a = 'h2', b = 'edge' },
        ]";
    let live = Live::up(scenario, "--pace 100us --silence 600s");
    live.wait_for_simulated_time(300);
    live.kill(4);
    // The main part waits for a host that it does not give up, as it would on a busy machine.
    live.signal(1, Signal::STOP);
    wait_for("a lead", || (live.clock_ns(5) > live.clock_ns(3) + 700_000).then_some(()));
    live.signal(1, Signal::CONT);
    live.call("restart 4").exits(0);
    live.wait_for_neighbours(4, 2);
    live.wait_for_simulated_time(live.clock_ns(5) / 1000 + 50);
    live.down_and_check();

    for fault in live.rows("faults") {
        assert!(fault.split(',').skip(3).take(2).any(|node| node == "4"), "{fault}");
    }
    assert_eq!(live.rows("drops"), [""; 0]);
}

#[test]
fn a_node_that_sees_its_neighbour_end_during_down_records_no_fault_though_its_own_signal_is_late() {
    let live = Live::up(TWO_RACKS, "--silence 600s");
    live.wait_for_simulated_time(10);
    // `down` takes this lock, and then sends its signals. Here only one has taken effect so far.
    let plan = std::fs::File::open(live.test_dir.path("machine-0/plan")).unwrap();
    fcntl_lock(&plan, FlockOperation::LockShared).unwrap();
    live.signal(4, Signal::TERM);
    let has_noticed = |node: Value| node["state"] == "down" || node["neighbours_up"] == 1;
    wait_for("a spine to notice", || has_noticed(live.node(7)).then_some(()));
    live.down_and_check();
    assert_eq!(live.rows("faults"), [""; 0]);
}

#[test]
fn send_and_recv_wait_for_a_nic_that_has_nothing_to_say_but_give_up_one_that_is_stopped() {
    let live = Live::up(TWO_RACKS, "");
    let start = |args| live.test_dir.start(&format!("{args} --dir machine-0 --host 0 --wait 1"));
    let receiver = start("recv");
    live.wait_for_simulated_time(live.clock_ns(0) / 1000 + 600);
    live.post((2, 0), 0..1);
    wait_for("the message", || receiver.printed().contains("position=1").then_some(()));
    // These are more than the NIC takes in, so the command is held up in writing or in reading.
    let sender = start("send --to 1 --key k --count 100 --bytes 4MiB");
    let mut onlooker = Client::connect(&live.nic(0)).unwrap();
    wait_for("the command to connect", || {
        onlooker.request(&Request::Status { key: "k-0".to_owned() }).unwrap();
        let reply = onlooker.reply().unwrap();
        (!matches!(reply, Reply::Status { state: State::Unknown, .. })).then_some(())
    });
    live.signal(0, Signal::STOP);
    for command in [sender, receiver] {
        command.wait().exits(3).complains("does not answer");
    }
}
