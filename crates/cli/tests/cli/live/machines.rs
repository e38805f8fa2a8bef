//! The records of a fabric on several machines, each by itself and all together.

use std::collections::BTreeSet;
use std::fs;

use super::confirming::addresses;
use super::disks::star;
use super::*;

/// Host 1 sends host 0 a message in every microsecond, so some are under way at any moment of the load.
const STEADY_READS: &str =
    "[[reads]]\nservers = '1'\nclients = '0'\nbytes = '1kB'\ncount = 1000\nevery = '1us'";

/// A fabric with a folder for each machine.
struct Machines {
    live: Live,
    addresses: String,
    options: String,
}

impl Machines {
    fn up(scenario: &str, count: usize, options: &str) -> Self {
        let (live, options) = (Live::new(scenario, count), options.to_owned());
        let machines = Self { live, addresses: addresses(count), options };
        machines.up_again();
        machines
    }

    fn up_again(&self) {
        let folders = Vec::from_iter(self.live.dirs.iter().map(String::as_str).zip(0..));
        self.live.up_on_machines(&self.addresses, &folders, &self.options);
    }

    fn down(&self, machine: usize) {
        self.live.test_dir.call(&format!("live down --dir machine-{machine}")).exits(0);
    }

    fn down_all(&self) {
        (0..self.live.dirs.len()).for_each(|machine| self.down(machine));
    }

    /// Makes the record of all machines on the one at this index, as the manual says.
    fn join_on(&self, machine: usize) {
        self.down_all();
        let nodes = |machine| self.live.test_dir.path(&format!("machine-{machine}/nodes"));
        for other in (0..self.live.dirs.len()).filter(|&it| it != machine) {
            let mut copy = std::process::Command::new("cp");
            copy.arg("-R").arg(nodes(other).join(".")).arg(nodes(machine));
            assert!(copy.status().unwrap().success());
        }
        self.down(machine);
    }

    fn check(&self, machine: usize) -> crate::harness::Ended {
        self.live.test_dir.call(&format!("check machine-{machine}/record"))
    }

    /// The id and the time of each delivery in a machine's record.
    fn deliveries(&self, machine: usize) -> BTreeSet<[String; 2]> {
        let export = format!("export machine-{machine}/record deliveries");
        let table = self.live.test_dir.call(&export).exits(0).stdout;
        let mut rows = table.lines().map(|row| Vec::from_iter(row.split(',')));
        let names = rows.next().unwrap();
        let columns = ["id", "at_ns"].map(|name| names.iter().position(|&it| it == name).unwrap());
        rows.map(|row| columns.map(|column| row[column].to_owned())).collect()
    }

    /// Waits until the clocks of these nodes have run on for so long.
    fn run_for(&self, ids: &[u32], micros: u64) {
        let now = |&id| self.live.node(id)["fabric_time_ns"].as_u64().unwrap() / 1000;
        self.live.wait_for_clocks(ids, ids.iter().map(now).max().unwrap() + micros);
    }

    /// Cuts hosts 0 and 1 and their leaf off from these `others`, and lets them run on for longer than their load.
    fn cut_rack_off(&self, others: &[u32]) {
        self.live.wait_for_simulated_time(100);
        // Once one of them is paused the clocks stand still, and any other would read all that was under way.
        let (&last, rest) = others.split_last().unwrap();
        rest.iter().for_each(|&id| self.live.kill(id));
        self.run_for(&[0, 1], 50);
        self.live.signal(last, Signal::STOP);
        self.run_for(&[0, 1], 1100);
        // What it has not read is lost with it.
        self.live.kill(last);
    }

    /// Replaces every machine but the first, and runs the rest of `STEADY_READS`. Checks that the joint record
    /// then has one delivery of each message, and that the `earlier` deliveries are among those.
    fn replace_and_expect_each_once(&self, earlier: &BTreeSet<[String; 2]>) {
        for dir in &self.live.dirs[1..] {
            fs::remove_dir_all(self.live.test_dir.path(dir)).unwrap();
        }
        self.up_again();
        self.live.wait_until_load_waits(0, true);
        self.live.test_dir.call("live gone 0 --dir machine-1").exits(0);
        let later = wait_for("the load to end", || {
            [0, 1].into_iter().for_each(|host| self.live.wait_until_load_waits(host, false));
            self.run_for(&[0, 1], 1100);
            self.join_on(0);
            let later = self.deliveries(0);
            if later.len() < 1000 {
                self.up_again();
            }
            (later.len() >= 1000).then_some(later)
        });
        assert_eq!(later.len(), 1000);
        assert_eq!(earlier.difference(&later).count(), 0, "of {} deliveries", earlier.len());
        self.check(0).exits(3);
    }
}

#[test]
fn a_replacement_delivers_nothing_again_that_a_joint_record_has_counted() {
    let options = "--place 2-3,5-7=0 --place 0-1,4=1 --pace 500us";
    let machines = Machines::up(&format!("{TWO_RACKS}{STEADY_READS}"), 2, options);
    machines.cut_rack_off(&[6, 7]);
    machines.join_on(0);
    machines.check(0).exits(3);
    let earlier = machines.deliveries(0);
    assert!(!earlier.is_empty());
    machines.replace_and_expect_each_once(&earlier);
}

#[test]
fn a_rack_on_two_machines_that_are_cut_off_and_replaced_has_its_load_delivered_once() {
    let clos = (TWO_RACKS.to_owned(), "--place 2-3,5-7=0 --place 4=2", &[6, 7][..]);
    for (topology, places, others) in [clos, (star(5), "--place 2-4=0 --place 5=2", &[2, 3, 4])] {
        let options = format!("{places} --place 0-1=1 --pace 500us");
        let machines = Machines::up(&format!("{topology}{STEADY_READS}"), 3, &options);
        machines.cut_rack_off(others);
        let mut earlier = BTreeSet::new();
        // The leaf's machine has copies of the hosts' deliveries.
        for machine in [1, 2] {
            machines.down(machine);
            machines.check(machine).exits(3);
            assert!(!machines.deliveries(machine).is_empty());
            earlier.extend(machines.deliveries(machine));
        }
        machines.replace_and_expect_each_once(&earlier);
    }
}

#[test]
fn the_load_goes_round_the_only_spine_that_is_on_neither_of_its_racks_machines() {
    let options = "--place 2-3,5-6=0 --place 0-1=1 --place 4,7=2 --pace 500us --silence 600s";
    let machines = Machines::up(&format!("{TWO_RACKS}{STEADY_READS}"), 3, options);
    machines.live.wait_for_simulated_time(10);
    machines.live.kill(6);
    machines.run_for(&[0, 1], 1100);
    machines.down(1);
    assert_eq!(machines.deliveries(1).len(), 1000);
}

#[test]
fn no_machines_record_calls_a_load_out_of_order_whose_sender_has_restarted() {
    // The receiver's machine has no node that keeps the sender's outcomes.
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'clos', hosts_per_leaf = 2, leaves = 3, spines = 1 }
        reads = [{ servers = '4', clients = '0', bytes = '1kB', count = 5000, every = '1us' }]";
    let machines = Machines::up(scenario, 3, "--pace 200us");
    // In the second round, the receiver's machine has old event logs of the others.
    for round in 0..2 {
        if round > 0 {
            machines.up_again();
        }
        machines.run_for(&[0, 4], 100);
        machines.live.call("restart 4").exits(0);
        machines.run_for(&[0, 4], 100);
        machines.down_all();
        (0..3).for_each(|machine| _ = machines.check(machine).exits(3));
        machines.join_on(1);
        machines.check(1).exits(3);
    }
}

#[test]
fn a_joint_record_has_the_drops_that_another_machine_recorded_before_it_lost_the_disk() {
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 5 }
        switch = { buffer = '1MB', headroom = '5kB', xoff = '20kB' }
        reads = [{ servers = '1-4', clients = '0', bytes = '100kB' }]";
    let machines = Machines::up(scenario, 2, "--place 0-4=0 --place 5=1 --silence 600s");
    let live = &machines.live;
    live.wait_for_simulated_time(300);
    machines.down_all();
    let drops_at = |machine: usize| {
        let export = format!("export machine-{machine}/record drops");
        let table = live.test_dir.call(&export).exits(0).stdout;
        Vec::from_iter(table.lines().filter(|it| it.contains("overflow")).map(str::to_owned))
    };
    assert!(!drops_at(1).is_empty());
    let first = drops_at(1).len();
    fs::remove_dir_all(live.test_dir.path("machine-1/nodes/5")).unwrap();
    machines.up_again();
    // No drop is counted again, however often and wherever the folders are put together.
    for machine in [0, 0, 1] {
        machines.join_on(machine);
        machines.check(machine).exits(1);
        assert!(drops_at(machine).len() >= first);
        assert_eq!(drops_at(0), drops_at(1));
    }
}

#[test]
fn a_joint_record_has_a_replacements_acknowledgements_although_its_predecessors_clock_ran_further()
{
    let options = "--place 2-3,5-7=0 --place 0-1,4=1 --pace 500us";
    let machines = Machines::up(&format!("{TWO_RACKS}{STEADY_READS}"), 2, options);
    machines.live.wait_for_simulated_time(100);
    // The others' clocks must stand still, since the replacement takes its time from them.
    machines.down(0);
    machines.run_for(&[0, 1], 5000);
    machines.join_on(0);
    machines.replace_and_expect_each_once(&machines.deliveries(0));
    let unfinished = |machine: usize| {
        let export = format!("export machine-{machine}/record messages");
        machines.live.test_dir.call(&export).exits(0).stdout.matches("unfinished").count()
    };
    assert_eq!(unfinished(0), unfinished(1));
}

#[test]
fn a_record_keeps_the_deliveries_that_it_had_from_the_copies_on_a_disk_that_is_lost() {
    let options = "--place 3=0 --place 0-2=1 --pace 200us";
    let machines = Machines::up(&format!("{}{STEADY_READS}", star(3)), 2, options);
    machines.run_for(&[0, 1], 300);
    machines.down_all();
    let earlier = machines.deliveries(0);
    assert!(!earlier.is_empty());
    fs::remove_dir_all(machines.live.test_dir.path("machine-0/nodes/3")).unwrap();
    machines.down(0);
    assert_eq!(machines.deliveries(0), earlier);
}
