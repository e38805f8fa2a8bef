//! Backing up servers that run, and restoring them, as the manual says.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use fabric_cluster::{RunRecord, State};

use super::load::under_load;
use super::servers::kill;
use super::{Cluster, SERVERS, bundle};
use crate::harness::{names_in, wait_for};

const SWEEP: &str =
    "sweep scenario.toml --set name=beside-the-load --scheme hpcc --seed 9000 --seeds 3 --out o";

/// The files below `dir`, as a program that copies it lists them.
fn files_below(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    paths.flat_map(|path| if path.is_dir() { files_below(&path) } else { vec![path] }).collect()
}

impl Cluster {
    fn records_of(&self, run: &RunRecord) -> Vec<String> {
        let names = names_in(&self.test_dir.path("c/server-1/store/records"));
        names.into_iter().filter(|it| it.starts_with(&run.key.to_string())).collect()
    }
}

#[test]
fn a_copy_of_running_stores_has_every_result_from_before_it_began() {
    let cluster = Cluster::with_workers(1);
    let mut saved = Vec::new();
    under_load(&cluster.test_dir, "", |load| {
        cluster.call(SWEEP).exits(0);
        saved = cluster.runs();
        saved.retain(|run| run.state == State::Finished);
        let listed =
            SERVERS.map(|it| files_below(&cluster.test_dir.path(&format!("c/{it}/store"))));
        // Reusing a result replaces its record, and the copy reads the files only afterwards.
        cluster.call(SWEEP).exits(0);
        load.goes_on();
        for path in listed.iter().flatten() {
            let copy = cluster
                .test_dir
                .path("backup")
                .join(path.strip_prefix(cluster.test_dir.path("c")).unwrap());
            fs::create_dir_all(copy.parent().unwrap()).unwrap();
            _ = fs::copy(path, copy);
        }
    });
    cluster.test_dir.call("cluster down --dir c").exits(0);

    SERVERS.iter().for_each(|it| cluster.swap_in(&format!("backup/{it}"), it));
    // The copies were made at different times, so they may take each other for old.
    let latest_record = |server: &&str| {
        let names = names_in(&cluster.test_dir.path(&format!("c/{server}/store/records")));
        names.iter().filter_map(|it| it.split('.').nth(1)?.parse::<i64>().ok()).max()
    };
    let best = SERVERS.into_iter().max_by_key(latest_record).unwrap();
    let _best = cluster.start_server_with(best, "--last-survivor");
    wait_for("the first", || cluster.runs_at(SERVERS.iter().position(|&it| it == best).unwrap()));
    let _others = SERVERS.map(|it| (it != best).then(|| cluster.start_server(it)));
    cluster.wait_for_servers(3);
    cluster.wait_until_no_store_is_unheard();
    let keys = Vec::from_iter(saved.iter().map(|run| run.key.short()));
    cluster.call(&format!("runs fetch {} --out back", keys.join(" "))).exits(0);
}

#[test]
fn a_replaced_record_goes_after_a_day_or_with_its_run() {
    let cluster = Cluster::with_workers(1);
    (0..2).for_each(|_| _ = cluster.call(SWEEP).exits(0));
    let [aged, deleted, kept] = &cluster.runs()[..] else { panic!("there are three runs") };
    wait_for("both records", || {
        [aged, deleted, kept].iter().all(|it| cluster.records_of(it).len() == 2).then_some(())
    });

    cluster.call(&format!("runs delete {}", deleted.key)).exits(0);
    wait_for("only its deletion", || (cluster.records_of(deleted).len() == 1).then_some(()));
    cluster.kill_server("server-1");
    for name in cluster.records_of(aged) {
        let record = File::open(cluster.test_dir.path(&format!("c/server-1/store/records/{name}")));
        record.unwrap().set_modified(SystemTime::now() - Duration::from_secs(25 * 3600)).unwrap();
    }
    let server = cluster.start_server("server-1");
    wait_for("only the later", || (cluster.records_of(aged).len() == 1).then_some(()));
    kill(server);
    assert_eq!(cluster.records_of(kept).len(), 2);
}

#[test]
fn the_file_of_a_result_that_gets_its_tables_stays_for_the_copies_that_name_it() {
    let cluster = Cluster::with_workers(1);
    let sweep = "sweep scenario.toml --scheme hpcc --seeds 1 --out o";
    cluster.call(&format!("{sweep} --metrics-only")).exits(0);
    let (earlier, witness) = (bundle(&cluster.runs()[0]), cluster.finish_run(9));
    cluster.call(sweep).exits(0);
    assert!(cluster.runs().iter().all(|run| bundle(run) != earlier));

    // A server that was away removes the files of both in one pass, if it removes any.
    wait_for("its copies", || {
        [earlier, bundle(&witness)].iter().all(|&it| cluster.holds("server-1", it)).then_some(())
    });
    cluster.kill_server("server-1");
    wait_for("the deletion", || {
        cluster.call(&format!("runs delete {}", witness.key)).code.filter(|&it| it == 0)
    });
    [earlier, bundle(&witness)].iter().for_each(|&it| cluster.age("server-1", it));
    let _server = cluster.start_server("server-1");
    wait_for("a pass", || (!cluster.holds("server-1", bundle(&witness))).then_some(()));
    cluster.wait_for_servers(3);
    assert!(cluster.holds("server-1", earlier));
}
