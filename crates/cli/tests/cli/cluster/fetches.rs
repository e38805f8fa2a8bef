//! `save` and `runs fetch` say so whenever a folder and the cluster do not have the same results.

use std::fs;
use std::os::unix::fs::symlink;

use super::Cluster;

const RUN: &str = "run scenario.toml --scheme hpcc --seeds 1";

#[test]
fn a_folder_with_another_save_of_the_same_run_is_not_taken_for_the_one_asked_for() {
    let cluster = Cluster::with_workers(0);
    cluster.test_dir.call(&format!("{RUN} --out local")).exits(0);
    let [first, second] = ["draft", "final"].map(|notes| {
        cluster.test_dir.write("local/hpcc/seed-1/notes.txt", notes);
        cluster.call("save local").exits(0).stdout.split_once(": run ").unwrap().1[..12].to_owned()
    });
    (0..2).for_each(|_| _ = cluster.call(&format!("runs fetch {first} --out back")).exits(0));
    cluster.call(&format!("runs fetch {second} --out back")).exits(2).complains("notes.txt");
}

#[test]
fn a_fetch_that_is_refused_changes_nothing() {
    let cluster = Cluster::with_workers(1);
    cluster.call("sweep scenario.toml --scheme hpcc --seeds 4 --out swept").exits(0);
    cluster.test_dir.call(&format!("{RUN} --seed 4 --set switch.buffer=8MB --out own")).exits(0);
    let contents = || {
        Vec::from_iter(
            cluster
                .test_dir
                .contents()
                .into_iter()
                .filter(|it| it.0.iter().any(|part| part == "own")),
        )
    };
    let (before, sweep) = (contents(), cluster.sweep_of(4));
    cluster
        .call(&format!("runs fetch --sweep {sweep} --out own"))
        .exits(2)
        .complains("already exists");
    assert!(before.len() > 9 && contents() == before);
}

#[test]
fn save_names_the_results_behind_links_and_those_without_tables() {
    let cluster = Cluster::with_workers(0);
    let test_dir = &cluster.test_dir;
    for out in ["results/plain", "elsewhere"] {
        test_dir.call(&format!("{RUN} --out {out}")).exits(0);
    }
    fs::create_dir(test_dir.path("notes")).unwrap();
    symlink("../notes", test_dir.path("results/notes")).unwrap();
    cluster.call("save results").exits(0);

    symlink("../elsewhere", test_dir.path("results/moved")).unwrap();
    symlink("../unmounted", test_dir.path("results/absent")).unwrap();
    test_dir
        .call("sweep scenario.toml --scheme hpcc --seeds 1 --metrics-only --out results/figures")
        .exits(0);
    let saved = cluster.call("save results").exits(3).prints("saved on 3 machines");
    saved
        .complains("results/moved is not saved")
        .complains("results/absent is not")
        .complains("results/figures/runs");
}

#[test]
fn a_repeated_fetch_of_a_result_without_tables_keeps_a_table_that_was_changed() {
    let cluster = Cluster::with_workers(1);
    cluster.call("sweep scenario.toml --scheme hpcc --seeds 1 --metrics-only --out o").exits(0);
    let fetch = format!("runs fetch {} --out back", cluster.runs()[0].key);
    (0..2).for_each(|_| _ = cluster.call(&fetch).exits(0));
    let table = "back/hpcc/seed-1/messages.parquet";
    cluster.test_dir.write(table, "the user's");
    cluster.call(&fetch).exits(2).complains("already exists");
    assert_eq!(fs::read(cluster.test_dir.path(table)).unwrap(), b"the user's");
}
