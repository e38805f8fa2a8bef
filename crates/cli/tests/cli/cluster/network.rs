//! Real network cuts. Each process has a network namespace of its own, and all speak TLS.

use fabric_cluster::api::ClusterStatus;

use super::THERE;
use super::load::under_load;
use super::splits::BUSY;
use crate::harness::{INCAST, Running, TestDir, names_in, wait_for};
use crate::namespace::Namespace;

#[test]
fn sweeps_outlive_a_worker_and_each_server_being_cut_off() {
    let Some(hub) = Namespace::hub() else { return };
    let machines = [1, 2, 3, 4, 5].map(|number| hub.add_machine(number));
    let (test_dir, user) = (TestDir::with_scenario(INCAST), hub.wrapper());
    test_dir
        .call(
            "cluster setup --servers 192.0.2.1,192.0.2.2,192.0.2.3 --dir c --as-separate-machines",
        )
        .exits(0);
    let _processes = Vec::from_iter((1..).zip(&machines).map(|(number, machine)| {
        let role = match number {
            1..=3 => format!("server c/server-{number}.toml --dir c/{number}"),
            _ => format!("worker --threads 1 --scratch c {THERE}"),
        };
        test_dir.start_under(&machine.wrapper(), &format!("cluster {role}"))
    }));
    let wait_until_whole = |workers: usize| {
        wait_for("a whole cluster", || {
            let said =
                test_dir.start_under(&user, &format!("cluster status --json {THERE}")).wait();
            let status: ClusterStatus = serde_json::from_str(&said.stdout).ok()?;
            let leader = status.servers.iter().position(|server| server.is_leader)?;
            (status.servers.len() == 3 && status.workers.len() == workers).then_some(leader)
        })
    };
    // Off the bridge its link stays up, so packets vanish without a word.
    let cut = |number: usize| hub.ip(&format!("link set to{number} nomaster"));
    let reconnect = |number: usize| hub.ip(&format!("link set to{number} master hub"));

    wait_until_whole(2);
    under_load(&test_dir, &user, |load| {
        let leader = wait_until_whole(2);
        cut(4);
        for server in (0..3).map(|turn| (leader + turn) % 3 + 1) {
            cut(server);
            load.goes_on();
            reconnect(server);
            wait_until_whole(1);
        }
        reconnect(4);
        wait_until_whole(2);
        load.goes_on();
    });
}

/// Starts a server on the first of the `machines` and a worker on each other, and waits for them.
fn start_server_and_workers(
    test_dir: &TestDir,
    hub: &Namespace,
    machines: &[Namespace],
) -> Vec<Running> {
    let processes = Vec::from_iter((1..).zip(machines).map(|(number, machine)| {
        let role = match number {
            1 => "server c/server-1.toml --dir c/1".to_owned(),
            _ => format!("worker --threads 1 --scratch c {THERE}"),
        };
        test_dir.start_under(&machine.wrapper(), &format!("cluster {role}"))
    }));
    wait_for("the workers", || {
        let said =
            test_dir.start_under(&hub.wrapper(), &format!("cluster status --json {THERE}")).wait();
        let status: ClusterStatus = serde_json::from_str(&said.stdout).ok()?;
        (status.workers.len() + 1 == machines.len()).then_some(())
    });
    processes
}

#[test]
fn a_split_run_outlives_one_of_its_machines_being_cut_off() {
    let Some(hub) = Namespace::hub() else { return };
    let machines = [1, 2, 3, 4].map(|number| hub.add_machine(number));
    let (test_dir, user) = (TestDir::with_scenario(BUSY), hub.wrapper());
    test_dir.call("cluster setup --servers 192.0.2.1 --dir c").exits(0);
    let _processes = start_server_and_workers(&test_dir, &hub, &machines);
    let run = format!("run scenario.toml --out o --processes 3 --checkpoint-every 0s {THERE}");
    let command = test_dir.start_under(&user, &run);
    wait_for("a checkpoint", || {
        let run = names_in(&test_dir.path("c/1/pending")).pop_first()?;
        test_dir.path(&format!("c/1/pending/{run}/checkpoints/latest")).exists().then_some(())
    });

    hub.ip("link set to2 nomaster");

    command.wait().exits(0);
    test_dir.call("run scenario.toml --out alone").exits(0);
    let [run, alone] = ["o", "alone"].map(|out| test_dir.run_folder(out, "dcqcn", 1));
    assert_eq!(run.digest(), alone.digest());
    assert_eq!(run.summary()["placement"], "2 workers");
    assert!(run.summary()["resumed_from_ns"].is_u64());
}

#[test]
fn a_split_run_goes_on_with_fewer_followers_if_they_cannot_reach_each_other() {
    let Some(hub) = Namespace::hub() else { return };
    let machines = [1, 2, 3, 4, 5].map(|number| hub.add_machine(number));
    let (test_dir, user) = (TestDir::with_scenario(INCAST), hub.wrapper());
    test_dir.call("cluster setup --servers 192.0.2.1 --dir c").exits(0);
    // The workers form a ring, so any leader gets two followers that are cut off from each other.
    for (from, to) in [(2, 4), (4, 2), (3, 5), (5, 3)] {
        machines[from - 1].ip(&format!("route add blackhole 192.0.2.{to}"));
    }
    let _processes = start_server_and_workers(&test_dir, &hub, &machines);

    let run = format!("run scenario.toml --scheme hpcc --out o --processes 3 {THERE}");
    test_dir.start_under(&user, &run).wait().exits(0);
}
