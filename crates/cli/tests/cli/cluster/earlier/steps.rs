//! The changelog's steps for an upgrade, on the work that `make-upgrade` had earlier releases leave.

use std::fs;

use fabric_cluster::api::{ListSweeps, Sweep};
use fabric_cluster::{RunRecord, State};
use fabric_study::BUILD;
use fabric_study::stored::StudyKind;

use super::{Cluster, SERVERS};
use crate::cluster::upgrades::WORKER;
use crate::harness::{INCAST, Running, TestDir, names_in, wait_for};

const RELEASES: [&[u8]; 2] = [include_bytes!("8e71031c.tar.gz"), include_bytes!("265ee6e6.tar.gz")];
const VARY: &str = "--seeds 1 --vary switch.buffer=8MB,16MB";

impl Cluster {
    fn upgraded(archive: &[u8]) -> (Self, [Running; 3]) {
        let cluster = Self::unpacked(archive, "");
        let servers = SERVERS.map(|it| cluster.start_server(it));
        cluster.wait_for_servers(3);
        (cluster, servers)
    }

    fn sweep_named(&self, name: &str) -> Sweep {
        let sweeps = self.remote.call(&ListSweeps { limit: 9 }).unwrap();
        sweeps.into_iter().find(|it| it.sweep.name == name).unwrap().sweep
    }

    fn column(&self, table: &str, name: &str) -> Vec<String> {
        let mut table = csv::Reader::from_path(self.test_dir.path(table)).unwrap();
        let at = table.headers().unwrap().iter().position(|it| it == name).unwrap();
        table.records().map(|row| row.unwrap()[at].to_owned()).collect()
    }
}

#[test]
fn servers_that_have_lost_their_stores_do_not_go_back_to_the_ledger_from_before_an_upgrade() {
    let (cluster, servers) = Cluster::upgraded(super::BEFORE_RECORDS);
    drop(servers);
    for server in SERVERS {
        assert!(cluster.test_dir.path(&format!("c/{server}/etcd/earlier")).exists());
        wait_for("its removal", || {
            fs::remove_dir_all(cluster.test_dir.path(&format!("c/{server}/store"))).ok()
        });
    }
    for _ in 0..2 {
        let _servers = SERVERS.map(|it| cluster.start_server(it));
        (0..3)
            .for_each(|index| cluster.wait_until_it_says(index, "every server's folder is empty"));
    }
}

#[test]
fn a_result_without_tables_is_fetched_with_all_that_its_own_build_needs_to_make_them() {
    for archive in RELEASES {
        let (cluster, _servers) = Cluster::upgraded(archive);
        let runs = Vec::from_iter(cluster.runs().into_iter().filter(|it| it.name == "figures"));
        let fetch = format!("runs fetch {} {} --out back", runs[0].key, runs[1].key);
        for _ in 0..2 {
            cluster.call(&fetch).exits(3).complains("--scheme dcqcn --seed 1 --seeds 1");
        }
        for RunRecord { key, result, .. } in runs {
            let back = cluster.test_dir.run_folder(&format!("back/{}", key.short()), "dcqcn", 1);
            assert_eq!(Some(back.digest()), result.unwrap().measured.summary.digest);
            let again = format!(
                "run {} --scheme dcqcn --seed 1 --seeds 1",
                back.path("scenario.toml").display()
            );
            cluster.test_dir.call(&format!("{again} --out {key}")).exits(0);
        }
    }
}

#[test]
fn an_attached_sweep_of_an_earlier_releases_estimates_has_no_sure_mark() {
    for archive in RELEASES {
        let (cluster, _servers) = Cluster::upgraded(archive);
        cluster
            .call(&format!("sweeps attach {} --out o", cluster.sweep_named("estimates").id))
            .exits(0);
        assert_eq!(cluster.column("o/sweep.csv", "requirements"), ["unsure"; 2]);
        assert_eq!(cluster.column("o/sweep.csv", "read_p99_high"), ["inf"; 2]);
    }
}

#[test]
fn a_queued_sweep_is_done_once_and_as_this_builds_command_would_do_it() {
    for archive in RELEASES {
        let (cluster, _servers) = Cluster::upgraded(archive);
        let (id, _worker) = (cluster.sweep_named("ring").id, cluster.start(WORKER));
        let is_new = |run: &&RunRecord| {
            let result = run.result.as_ref().filter(|_| run.state == State::Finished);
            result.is_some_and(|it| it.measured.summary.build.as_deref() == Some(BUILD))
        };
        let new_runs = || cluster.runs().iter().filter(is_new).count();
        wait_for("its runs", || (new_runs() == 2).then_some(()));
        cluster.call(&format!("sweeps attach {id} --out attached")).exits(0);
        cluster.call(&format!("sweep ring.toml {VARY} --scheme dcqcn --out repeated")).exits(0);
        for name in ["run", "digest", "collective_time"] {
            assert_eq!(
                cluster.column("attached/sweep.csv", name),
                cluster.column("repeated/sweep.csv", name)
            );
        }
        assert_eq!(new_runs(), 2);
    }
}

#[test]
fn a_local_sweep_of_an_earlier_release_shows_no_sure_mark_and_is_kept_when_it_is_repeated() {
    for archive in RELEASES {
        let cluster = Cluster::unpacked(archive, "");
        let (test_dir, dir) = (&cluster.test_dir, cluster.test_dir.path("swept"));
        assert_eq!(cluster.column("swept/sweep.csv", "requirements"), ["pass"; 2]);
        let watched = test_dir.call("sweep --watch swept").exits(0).stdout;
        assert!(watched.matches("unsure").count() == 3 && !watched.contains("pass"), "{watched}");
        let figures = StudyKind::Sweep.read_figures(&dir).unwrap();
        let verdicts = String::from_utf8_lossy(&figures["verdicts.json"]);
        assert!(verdicts.contains(r#""mark":"unsure""#) && !verdicts.contains(r#""mark":"pass""#));

        let names = ["sweep.csv", "sweep.parquet", "verdicts.json"];
        let before = names.map(|name| fs::read(dir.join(name)).unwrap());
        for _ in 0..2 {
            test_dir
                .call(&format!("sweep reads.toml {VARY} --engine fluid --verdicts --out swept"))
                .exits(0);
        }
        assert_eq!(
            names.map(|name| fs::read(dir.join(name.replace('.', ".kept-1."))).unwrap()),
            before
        );
        assert!(!dir.join("sweep.kept-2.csv").exists());
        assert!(!test_dir.call("sweep --watch swept").exits(0).stdout.contains("another version"));
    }
}

#[test]
fn designs_that_another_build_compared_are_judged_again_by_their_command() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.write("other.toml", INCAST.replace("200kB", "300kB"));
    let designs = "run scenario.toml other.toml --scheme hpcc --seeds 1 --out o";
    test_dir.call(designs).exits(0);
    let names =
        Vec::from_iter(names_in(&test_dir.path("o")).into_iter().filter(|it| !it.contains('.')));
    for name in &names {
        let run = test_dir.run_folder(&format!("o/{name}"), "hpcc", 1);
        let mut summary = run.summary();
        summary["build"] = "0123456789abcdef".into();
        run.doctor("summary.json", summary.to_string());
    }
    let before = test_dir.contents();
    let changed = format!("{designs} --resume --set switch.buffer=8MB");
    test_dir.call(&changed).exits(2).complains("other inputs");
    assert!(test_dir.contents() == before);
    test_dir.call(&format!("{designs} --resume")).exits(0).complains("build-01234567");
    assert!(names.len() == 2 && test_dir.path("o/designs.json").exists());
    for name in &names {
        let builds = ["", "/build-01234567"].map(|it| {
            test_dir.run_folder(&format!("o/{name}{it}"), "hpcc", 1).summary()["build"].clone()
        });
        assert_eq!(builds, [BUILD, "0123456789abcdef"]);
    }
}

#[test]
fn a_comparison_that_an_earlier_release_began_is_finished_beside_its_runs() {
    for archive in RELEASES {
        let cluster = Cluster::unpacked(archive, "");
        let (test_dir, run) =
            (&cluster.test_dir, "run ring.toml --set training.0.ranks=4 --seeds 2");
        let places = [("dcqcn", 1), ("dcqcn", 2), ("hpcc", 1), ("hpcc", 2)];
        let summary = |out: &str, (scheme, seed)| {
            fs::read(test_dir.run_folder(out, scheme, seed).path("summary.json")).ok()
        };
        let is_finished = |json: &Vec<u8>| {
            serde_json::from_slice::<serde_json::Value>(json).unwrap()["status"] == "finished"
        };
        let before = places.map(|it| summary("unfinished", it).filter(is_finished));

        // One of its runs had not begun, which takes the command itself.
        test_dir
            .call("run --resume unfinished")
            .exits(3)
            .complains("its own are kept in unfinished/build-");
        test_dir.call(&format!("{run} --resume --out unfinished")).exits(0);
        test_dir.call("run --resume unfinished").exits(0);
        test_dir.call(&format!("{run} --out fresh")).exits(0);
        for (scheme, seed) in places {
            let [resumed, fresh] =
                ["unfinished", "fresh"].map(|it| test_dir.run_folder(it, scheme, seed));
            assert_eq!(resumed.digest(), fresh.digest());
            assert_eq!(resumed.summary()["build"], BUILD);
        }
        let names = names_in(&test_dir.path("unfinished"));
        let aside =
            format!("unfinished/{}", names.iter().find(|it| it.starts_with("build-")).unwrap());
        assert_eq!(places.map(|it| summary(&aside, it).filter(is_finished)), before);
        test_dir.call("report unfinished").exits(0);
    }
}
