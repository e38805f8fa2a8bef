//! Running, saving, listing, fetching and deleting, with nothing failing.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::time::{Duration, SystemTime};

use fabric_cluster::api::{DeleteRuns, ListSweeps, OpenSweep, RunPage, Sweep};
use fabric_cluster::{Hash, State};

use fabric_records::Run;
use rustix::process::Signal;
use serde_json::Value;

use super::{Cluster, ENDLESS, SERVERS, THERE, bundle, reasons};
use crate::harness::{Running, TestDir, names_in, report, signal, wait_for};

const FLOWS: &str = "id,src,dst,bytes,start_ns,priority,after,tag\n1,0,1,100000,0,3,,a\n";

#[test]
fn a_run_on_a_cluster_is_the_same_run_but_saved_and_is_not_done_twice() {
    let cluster = Cluster::with_workers(2);
    let test_dir = &cluster.test_dir;
    test_dir.write("flows.csv", FLOWS);
    test_dir.call("run scenario.toml --flows flows.csv --out here").exits(0);
    let [after_one, after_two] = ["there", "again"].map(|out| {
        cluster
            .call(&format!("run scenario.toml --flows flows.csv --out {out}"))
            .exits(0)
            .prints("hpcc");
        Vec::from_iter(cluster.runs().into_iter().map(|run| run.attempts))
    });

    let [here, there] = ["here", "again"].map(|out| test_dir.run_folder(out, "hpcc", 1));
    assert_eq!(names_in(&there.path("")), names_in(&here.path("")));
    assert_eq!(
        (there.digest(), there.export("messages")),
        (here.digest(), here.export("messages"))
    );
    assert_eq!(there.summary()["saved"], true);
    // On a slow machine the first command's runs may be repeated by a worker that is idle.
    assert_eq!((after_one.len(), after_one), (2, after_two));
}

#[test]
fn fetched_runs_are_synced_before_the_command_ends() {
    let cluster = Cluster::with_workers(1);
    cluster.test_dir.write("flows.csv", FLOWS);
    let run = format!("run scenario.toml --flows flows.csv --out new/out {}", super::THERE);
    crate::power_loss::assert_durable(&cluster.test_dir, &run, "new");
}

#[test]
fn servers_on_one_machine_are_one_copy_and_the_user_is_told() {
    let cluster = Cluster::new("--workers 1");
    cluster.call("run scenario.toml --out o").exits(0).complains("servers are on one machine");
    cluster.call("save o").exits(3).prints("not saved");

    let summary = cluster.test_dir.run_folder("o", "hpcc", 1).summary();
    assert_eq!(summary["status"], "finished");
    assert_eq!((&summary["saved"], &summary["copies"]), (&false.into(), &1.into()));
}

#[test]
fn a_local_result_is_saved_later_but_an_interrupted_one_is_not() {
    let cluster = Cluster::with_workers(0);
    let test_dir = &cluster.test_dir;
    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let endless =
        test_dir.start(&format!("run scenario.toml --scheme dcqcn {ENDLESS} --threads 1 --out o"));
    let [finished, interrupted] =
        ["hpcc", "dcqcn"].map(|scheme| test_dir.run_folder("o", scheme, 1));
    crate::harness::wait_for("it to begin", || interrupted.path("").exists().then_some(()));
    drop(endless);

    for _twice in 0..2 {
        cluster.call("save o").exits(3).prints("saved on").complains("was interrupted");
    }
    assert_eq!([&finished, &interrupted].map(|run| run.summary()["saved"].take()), [true, false]);
    let [run] = &cluster.runs()[..] else { panic!("there should be one run") };
    cluster.call(&format!("runs fetch {} --out back", run.key.short())).exits(0);
    assert_eq!(test_dir.run_folder("back", "hpcc", 1).export("pauses"), finished.export("pauses"));
}

#[test]
fn a_run_that_is_saved_before_and_after_its_reruns_is_one_result() {
    let cluster = Cluster::with_workers(0);
    let asked = "--set requirements.peak_queue=1B";
    cluster.test_dir.call(&format!("run scenario.toml --scheme hpcc {asked} --out o")).exits(0);
    let reruns = cluster.test_dir.run_folder("o", "hpcc", 1).path("reruns.json");
    cluster.call("save o").exits(0);
    let saved = fs::read(&reruns).unwrap();
    fs::remove_file(reruns).unwrap();
    cluster.call("save o").exits(0);
    assert_eq!(cluster.runs().len(), 1);
    cluster.call(&format!("runs fetch {} --out back", cluster.runs()[0].key)).exits(0);
    let fetched = cluster.test_dir.run_folder("back", "hpcc", 1).path("reruns.json");
    assert_eq!(fs::read(fetched).unwrap(), saved);
}

#[test]
fn saving_a_run_again_adds_to_its_saved_reruns_and_takes_none_away() {
    use fabric_explain::{Rerun, Reruns};
    use fabric_study::MEASURING;

    let cluster = Cluster::with_workers(0);
    cluster.test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let open = |out: &str| {
        fabric_records::Run::open(&cluster.test_dir.run_folder(out, "hpcc", 1).path("")).unwrap()
    };
    let run = open("o");
    for (scheme, measuring) in [("a", "other"), ("b", MEASURING), ("c", MEASURING), ("d", "other")]
    {
        _ = fs::remove_file(run.dir.join(Reruns::FILE));
        let mut reruns = Reruns::of(&run, measuring).unwrap();
        if scheme == "a" {
            reruns.add_control(&run, vec![vec![7]]).unwrap();
        }
        let rerun = Rerun { scheme: Some(scheme.into()), ..Rerun::default() };
        reruns.add(&run, rerun, &[], Some(Default::default())).unwrap();
        cluster.call("save o").exits(0);
    }
    fs::write(run.dir.join(Reruns::FILE), r#"{"reruns_of":"cut short"#).unwrap();
    cluster.call("save o").exits(0);

    cluster.call(&format!("runs fetch {} --out back", cluster.runs()[0].key)).exits(0);
    let reruns = Reruns::of(&open("back"), MEASURING).unwrap();
    assert_eq!((reruns.simulated(), reruns.control()), (2, Some(&vec![vec![7]])));
}

#[test]
fn saves_of_one_run_at_the_same_time_keep_the_reruns_of_all() {
    use fabric_explain::{Rerun, Reruns};
    use fabric_study::MEASURING;

    let cluster = Cluster::with_workers(0);
    cluster.test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    cluster.call("save o").exits(0);
    let key = cluster.runs()[0].key;
    let folder = |out: &str| cluster.test_dir.run_folder(out, "hpcc", 1).path("");
    let copy_with_a_rerun = |name: String| {
        let copy = cluster.test_dir.path(&name);
        fs::create_dir(&copy).unwrap();
        for file in fs::read_dir(folder("o")).unwrap().flatten() {
            fs::copy(file.path(), copy.join(file.file_name())).unwrap();
        }
        let run = Run::open(&copy).unwrap();
        let rerun = Rerun { scheme: Some(name), ..Rerun::default() };
        let mut reruns = Reruns::of(&run, MEASURING).unwrap();
        reruns.add(&run, rerun, &[], Some(Default::default())).unwrap();
        run
    };
    let fetched = |out: String| {
        cluster.call(&format!("runs fetch {key} --out {out}")).exits(0);
        Reruns::of(&Run::open(&folder(&out)).unwrap(), MEASURING).unwrap().simulated()
    };
    for round in 1..=3 {
        let runs = Vec::from_iter((0..6).map(|it| copy_with_a_rerun(format!("copy-{round}-{it}"))));
        let clients = Vec::from_iter((0..6).map(|it| cluster.client_of(it % 3)));
        let remote = &cluster.remote;
        std::thread::scope(|scope| {
            for (run, client) in runs.iter().zip(&clients) {
                scope.spawn(move || {
                    wait_for("a save", || remote.wait(client.save(run, "ann")).ok())
                });
            }
        });
        assert_eq!(fetched(format!("back-{round}")), 6 * round);
        // This has no reruns, and replaces the records of all those saves.
        cluster.call("save o").exits(0);
        assert_eq!(fetched(format!("again-{round}")), 6 * round);
    }
}

#[test]
fn files_whose_names_are_not_utf_8_are_saved_under_those_names() {
    use std::os::unix::ffi::OsStrExt;

    let cluster = Cluster::with_workers(0);
    cluster.test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let path = |out, name| {
        cluster.test_dir.run_folder(out, "hpcc", 1).path("").join(std::ffi::OsStr::from_bytes(name))
    };
    let names: [&[u8]; 2] = [b"note-\xe4", b"note-\xf6"];
    names.iter().for_each(|name| fs::write(path("o", name), name).unwrap());
    cluster.call("save o").exits(0);
    cluster.call(&format!("runs fetch {} --out back", cluster.runs()[0].key)).exits(0);
    assert_eq!(names.map(|name| fs::read(path("back", name)).unwrap()), names);
}

#[test]
fn saving_names_what_it_leaves_out_of_a_run_folder() {
    let cluster = Cluster::with_workers(0);
    cluster.test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let run = cluster.test_dir.run_folder("o", "hpcc", 1);
    fs::write(run.path("notes.txt"), "kept").unwrap();
    assert!(!cluster.call("save o").exits(0).stderr.contains("is not saved"));

    fs::create_dir(run.path("plots")).unwrap();
    fs::write(run.path(".notes"), "left out").unwrap();
    fs::write(run.path(".fabric-bench-notes"), "left out").unwrap();
    cluster
        .call("save o")
        .exits(0)
        .complains("plots is not saved")
        .complains(".notes is not saved")
        .complains(".fabric-bench-notes is not saved");
}

#[test]
fn a_sweep_that_was_not_submitted_in_full_is_not_there_and_one_with_a_deleted_run_is_incomplete() {
    let cluster = Cluster::with_workers(1);
    cluster.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let whole = cluster.remote.call(&ListSweeps { limit: 1 }).unwrap().remove(0).sweep;
    cluster.call(&format!("runs fetch --sweep {} --out whole", whole.id)).exits(0);

    let (sweep, (parts, request)) =
        (Sweep { id: Hash::of(b"another"), ..whole.clone() }, Default::default());
    let open = OpenSweep { build: fabric_study::BUILD.into(), sweep, parts, request };
    assert!(cluster.remote.call(&open).err().unwrap().message.contains("1 runs, and its parts 0"));
    // The cluster refuses this sweep's job for having more than 32 input files.
    let flows = String::from_iter((1..=33).map(|flow| {
        cluster
            .test_dir
            .write(&format!("{flow}.csv"), format!("src,dst,bytes,start_ns\n0,1,{flow},0\n"));
        format!("[[flows]]\nfile = \"{flow}.csv\"\n")
    }));
    cluster
        .test_dir
        .write("many.toml", format!("topology = {{ kind = \"star\", hosts = 2 }}\n{flows}"));
    cluster.call("run many.toml --scheme hpcc --out many").exits(2).complains("33 input files");
    assert_eq!(cluster.remote.call(&ListSweeps { limit: 9 }).unwrap().len(), 1);

    cluster.call(&format!("runs delete {}", cluster.runs()[0].key)).exits(0);
    let fetched = cluster.call(&format!("runs fetch --sweep {} --out part", whole.id));
    fetched.exits(3).complains("has 0 of the sweep's 1 run");
}

#[test]
fn a_damaged_run_is_not_saved() {
    let cluster = Cluster::with_workers(0);
    cluster.test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let run = cluster.test_dir.run_folder("o", "hpcc", 1);
    for (name, marker) in [
        ("messages.parquet", "parquet-rs version "),
        ("scenario.toml", "seed = "),
        ("summary.json", "\"seed\": "),
    ] {
        crate::harness::flip_after(&run.path(name), marker);
        assert_ne!(cluster.call("save o").complains(name).code, Some(0));
        assert!(cluster.runs().is_empty() && run.summary()["saved"] == false);
        crate::harness::flip_after(&run.path(name), marker);
    }

    // Saving and fetching change the summary, and must leave the run with all its hashes.
    cluster.call("save o").exits(0);
    cluster.call(&format!("runs fetch {} --out back", cluster.runs()[0].key.short())).exits(0);
    let back = cluster.test_dir.run_folder("back", "hpcc", 1);
    assert_eq!(back.summary()["files"], run.summary()["files"]);
    for out in ["o", "back"] {
        let checked = cluster.test_dir.call(&format!("check {out}")).exits(0);
        assert!(!checked.stdout.contains("not be verified"));
    }
}

#[test]
fn a_run_without_hashes_is_not_saved_if_it_has_lost_its_scenario() {
    let cluster = Cluster::with_workers(0);
    cluster.test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let run = cluster.test_dir.run_folder("o", "hpcc", 1);
    run.make_as_before_hashes();
    let (path, aside) = (run.path("scenario.toml"), cluster.test_dir.path("aside"));
    std::fs::rename(&path, &aside).unwrap();
    cluster.call("save o").exits(2).complains("scenario.toml");
    std::fs::write(&path, "").unwrap();
    cluster.call("save o").exits(2).complains("scenario.toml");
    assert!(cluster.runs().is_empty());

    std::fs::rename(aside, path).unwrap();
    cluster.call("save o").exits(0);
}

#[test]
fn saving_uploads_nothing_that_a_link_leads_to() {
    let cluster = Cluster::with_workers(0);
    cluster.test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let link = cluster.test_dir.run_folder("o", "hpcc", 1).path("notes.txt");
    std::os::unix::fs::symlink(cluster.test_dir.path("c/cluster.toml"), link).unwrap();
    let saved = cluster.call("save o").complains("notes.txt is not a plain file");
    assert!(saved.code != Some(0) && cluster.runs().is_empty());
}

#[test]
fn a_deadlock_is_saved_once_and_never_shown_as_finished() {
    let cluster = Cluster::with_workers(1);
    cluster.test_dir.write("deadlock.toml", include_str!("../../../../../scenarios/deadlock.toml"));
    for out in ["o", "again"] {
        let run = format!("run deadlock.toml --scheme dcqcn --set watchdog.action=off --out {out}");
        cluster.call(&run).exits(3).prints("deadlock");
    }

    let (run, summary) =
        (&cluster.runs()[0], cluster.test_dir.run_folder("o", "dcqcn", 1).summary());
    assert_eq!((run.state, reasons(run)), (State::Incomplete, vec!["deadlock".to_owned()]));
    assert_eq!((&summary["status"], &summary["saved"]), (&"incomplete".into(), &true.into()));
    assert!(!cluster.call("runs list --state finished").exits(0).stdout.contains(&run.key.short()));
}

#[test]
fn runs_are_listed_a_page_at_a_time_and_searched() {
    let cluster = Cluster::with_workers(2);
    cluster.call("sweep scenario.toml --seeds 7").exits(0);
    let list = |flags: &str| -> RunPage {
        serde_json::from_str(&cluster.call(&format!("runs list --json {flags}")).stdout).unwrap()
    };

    let first = list("hpcc --limit 4");
    let second = list(&format!("hpcc --limit 4 --after {}", first.next.unwrap()));
    let mut seeds: Vec<_> = first.runs.iter().chain(&second.runs).map(|run| run.seed).collect();
    seeds.sort();
    assert_eq!((seeds, second.next), (Vec::from_iter(1..=7), None));
    cluster.call(&format!("runs show {}", first.runs[0].key.short())).exits(0).prints("read_p99");
    cluster.call("runs show 123456789abc").exits(2).complains("there is no run");
}

#[test]
fn a_sweeps_runs_are_listed_with_their_values_and_found_by_them() {
    let cluster = Cluster::with_workers(1);
    cluster.call("sweep scenario.toml --scheme hpcc --vary switch.buffer=16MB,32MB").exits(0);

    cluster.call("runs list").exits(0).prints("switch.buffer=16MB").prints("switch.buffer=32MB");
    let found = cluster.call("runs list --json buffer=32mb").exits(0).stdout;
    let found: RunPage = serde_json::from_str(&found).unwrap();
    assert_eq!(Vec::from_iter(found.runs.iter().map(|run| &run.varied)), ["switch.buffer=32MB"]);
}

#[test]
fn deleting_frees_every_disk_but_keeps_an_input_that_another_run_shares() {
    let cluster = Cluster::with_workers(1);
    cluster.test_dir.write("flows.csv", FLOWS);
    cluster.call("run scenario.toml --flows flows.csv --out o").exits(0);
    let [first, second] = &cluster.runs()[..] else { panic!("there should be two runs") };
    let input = *first.inputs.values().next().unwrap();
    let copies = |file| SERVERS.iter().filter(|server| cluster.holds(server, file)).count();
    crate::harness::wait_for("all copies", || {
        (copies(bundle(first)) + copies(bundle(second)) == 6).then_some(())
    });

    cluster.call(&format!("runs delete {}", first.key.short())).exits(0);
    assert_eq!((copies(bundle(first)), copies(input)), (0, 3));
    cluster.call(&format!("runs fetch {} --out back", second.key.short())).exits(0);

    cluster.call(&format!("runs delete --sweep {}", cluster.sweep_of(2).short())).exits(0);
    assert_eq!((copies(bundle(second)), copies(input), cluster.runs().len()), (0, 0, 0));
}

#[test]
fn a_deletion_never_takes_the_files_from_under_a_commit() {
    let cluster = Cluster::with_workers(0);
    cluster.test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let (run, remote) =
        (Run::open(&cluster.test_dir.path("o/hpcc/seed-1")).unwrap(), &cluster.remote);
    let save = || remote.wait(remote.client.save(&run, "ann")).unwrap().key;
    let deleter = fabric_cluster::Remote::open(&cluster.test_dir.path("c/cluster.toml")).unwrap();

    // The same files are saved again while they are being deleted, at every offset in turn.
    for delay in (0..60).map(|step| Duration::from_micros(400 * step)) {
        let key = save();
        std::thread::scope(|scope| {
            scope.spawn(save);
            std::thread::sleep(delay);
            deleter
                .call(&DeleteRuns { runs: vec![key], submitted: None, versions: [].into() })
                .unwrap();
        });
        let copies = SERVERS.iter().filter(|server| cluster.holds(server, key)).count();
        assert!(cluster.runs().is_empty() || copies >= 2, "{copies} copies, after {delay:?}");
    }
}

#[test]
fn a_result_whose_every_copy_is_corrupt_is_never_served() {
    let cluster = Cluster::with_workers(1);
    cluster.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let run = &cluster.runs()[0];
    let is_everywhere = || SERVERS.iter().all(|server| cluster.holds(server, bundle(run)));
    crate::harness::wait_for("all copies", || is_everywhere().then_some(()));
    cluster.test_dir.call("cluster down --dir c").exits(0);
    SERVERS
        .iter()
        .for_each(|server| fs::write(cluster.stored(server, bundle(run)), "rot").unwrap());
    cluster.up(0);

    cluster.call(&format!("runs fetch {} --out back", run.key)).exits(3).complains("sound copy");
    assert!(!cluster.test_dir.path("back/hpcc/seed-1").exists());
}

#[test]
fn a_sweep_that_a_cluster_refuses_leaves_the_table_of_the_one_before() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let test_dir = &cluster.test_dir;
    // These files are all that this machine has of the runs.
    cluster.call("sweep scenario.toml --verdicts --out o").exits(0);
    let names = ["sweep.csv", "sweep.parquet", "report.html", "verdicts.json"];
    let reports = || names.map(|name| fs::read(test_dir.path("o").join(name)).ok());
    let earlier = reports();

    write_other_cluster_file(test_dir, "token", "0".repeat(64).into());
    let later = format!("sweep scenario.toml {ENDLESS} --out o");
    test_dir.call(&format!("{later} --cluster other.toml")).exits(2).complains("token");
    assert!(reports() == earlier);

    // They go once the cluster has accepted that sweep.
    let _running = cluster.start(&later);
    cluster.run_where("a run of the later sweep", |run| run.result.is_none());
    wait_for("them to go", || reports().iter().all(Option::is_none).then_some(()));
}

/// Writes `other.toml`, which is the cluster's file but for one key.
fn write_other_cluster_file(test_dir: &TestDir, key: &str, value: toml::Value) {
    let mut file: toml::Table =
        fs::read_to_string(test_dir.path("c/cluster.toml")).unwrap().parse().unwrap();
    file[key] = value;
    test_dir.write("other.toml", file.to_string());
}

const SEARCHES: [&str; 3] = [
    "tune --budget 2 --seeds 1 --fresh-seeds 2",
    "advise --budget 3 --fresh-seeds 2",
    "buffer --from 8MB --to 9MB --seeds 1 --fresh-seeds 1",
];
const SEARCHED: &str = "scenario.toml --scheme hpcc --set requirements.read_p99=1s --out o";

/// All in the folder `o` but for its state, of which the records of what was submitted are a part.
fn results_in_folder(test_dir: &TestDir) -> BTreeMap<String, Option<Vec<u8>>> {
    let is_state = |name: &str| name == "state.json" || name.starts_with(".submitted-");
    let names = names_in(&test_dir.path("o")).into_iter().filter(|name| !is_state(name));
    names.map(|name| (name.clone(), fs::read(test_dir.path("o").join(name)).ok())).collect()
}

#[test]
fn a_search_that_a_cluster_refuses_leaves_the_table_and_the_answer_of_the_one_before() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let test_dir = &cluster.test_dir;
    write_other_cluster_file(test_dir, "token", "0".repeat(64).into());
    for search in SEARCHES {
        let search = format!("{search} {SEARCHED}");
        cluster.call(&search).exits(0);
        let earlier = results_in_folder(test_dir);
        for flags in ["", "--seed 9"] {
            let refused = format!("{search} {flags} --cluster other.toml");
            test_dir.call(&refused).exits(2).complains("token");
            assert!(results_in_folder(test_dir) == earlier, "after `{refused}`");
        }
    }

    // They go once the cluster has accepted another search.
    let _running = cluster.start(&format!("{} {SEARCHED} {ENDLESS}", SEARCHES[2]));
    let is_gone = |name: &&str| !test_dir.path("o").join(name).exists();
    let stale = ["sweep.csv", "sweep.parquet", "report.html", "buffer.json"];
    wait_for("the earlier results to go", || stale.iter().all(is_gone).then_some(()));
    assert!(test_dir.path("o/earlier-1/buffer.json").exists());
}

#[test]
fn a_command_that_is_ended_while_it_waits_for_a_cluster_leaves_the_earlier_table() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let test_dir = &cluster.test_dir;
    cluster.call("sweep scenario.toml --verdicts --out o").exits(0);
    let earlier = results_in_folder(test_dir);
    for command in ["sweep --seed 2", SEARCHES[0]] {
        for ending in [Signal::KILL, Signal::INT] {
            // This server never answers.
            let server = TcpListener::bind("127.0.0.1:0").unwrap();
            server.set_nonblocking(true).unwrap();
            let address = format!("http://{}", server.local_addr().unwrap());
            write_other_cluster_file(test_dir, "servers", vec![address].into());
            let waiting = test_dir.start(&format!("{command} {SEARCHED} --cluster other.toml"));
            let _call = wait_for("a call", || server.accept().ok());
            signal(waiting.child.id(), ending);
            assert_eq!(waiting.wait().code, (ending == Signal::INT).then_some(3));
            assert!(results_in_folder(test_dir) == earlier, "after {ending:?} to `{command}`");
        }
    }
}

#[test]
fn a_sweep_that_was_killed_before_it_was_accepted_does_not_take_the_earlier_table_for_its_own() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let test_dir = &cluster.test_dir;
    cluster.call("sweep scenario.toml --verdicts --out o").exits(0);
    let later = format!("sweep scenario.toml {ENDLESS} --out o");
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    server.set_nonblocking(true).unwrap();
    let address = format!("http://{}", server.local_addr().unwrap());
    write_other_cluster_file(test_dir, "servers", vec![address].into());
    let waiting = test_dir.start(&format!("{later} --cluster other.toml"));
    let _call = wait_for("a call", || server.accept().ok());
    signal(waiting.child.id(), Signal::KILL);
    waiting.wait();

    let running = cluster.start(&later);
    wait_until_accepted(test_dir, &running);
    for name in ["sweep.csv", "sweep.parquet", "report.html", "verdicts.json"] {
        assert!(!test_dir.path("o").join(name).exists(), "{name} is still there");
    }
}

/// Waits until the folder `o` says that the runs of this `sweep` have been accepted.
fn wait_until_accepted(test_dir: &TestDir, sweep: &Running) {
    let handle = fabric_bench::SweepHandle::new(test_dir.path("o"));
    wait_for("it to be accepted", || {
        handle.status().ok()?.filter(|status| status.process == sweep.child.id())?.counts
    });
}

#[test]
fn an_interrupted_run_prints_its_json_and_leaves_the_runs_to_the_cluster() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let running = cluster.start("run scenario.toml --scheme hpcc --json --out o");
    wait_for("it to be accepted", || cluster.runs().pop());
    signal(running.child.id(), Signal::INT);
    let ended = running.wait();
    let printed: serde_json::Value = serde_json::from_str(&ended.stdout).unwrap();
    ended.exits(3).complains("sweeps cancel");
    let missing = serde_json::json!([{"scheme": "hpcc", "seed": 1, "failure": null}]);
    assert_eq!(printed["missing"], missing);
}

#[test]
fn a_command_that_a_cluster_refuses_leaves_the_earlier_sweep_to_be_watched_and_cancelled() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let test_dir = &cluster.test_dir;
    write_other_cluster_file(test_dir, "token", "0".repeat(64).into());
    let refuse = |command: &str| {
        let refused = format!("{command} {SEARCHED} --cluster other.toml");
        test_dir.call(&refused).exits(2).complains("token");
    };
    cluster.call("sweep scenario.toml --out o").exits(0);
    for command in ["sweep", SEARCHES[0]] {
        refuse(command);
        test_dir.call("sweep --watch o").exits(0).prints("2 of 2 runs done");
    }

    // The cluster goes on with a sweep whose process has been lost.
    let lost = cluster.start(&format!("sweep scenario.toml --scheme hpcc {ENDLESS} --out o"));
    wait_until_accepted(test_dir, &lost);
    signal(lost.child.id(), Signal::KILL);
    lost.wait();
    for command in ["sweep", SEARCHES[0]] {
        refuse(command);
    }
    test_dir.call("sweep --cancel o").exits(0).prints("The sweep has ended");
    cluster.run_where("its run to be cancelled", |run| run.state == State::Cancelled);
}

/// Starts a command in the folder `o`, and kills it once the cluster has all of its `runs`.
fn lose_once_submitted(cluster: &Cluster, command: &str, runs: usize) {
    let lost = cluster.start(&format!("{command} {SEARCHED}"));
    cluster.sweep_of(runs);
    signal(lost.child.id(), Signal::KILL);
    lost.wait();
}

/// How many runs each of the cluster's sweeps has, and whether it was cancelled.
fn cancelled_by_size(cluster: &Cluster) -> BTreeMap<usize, bool> {
    let sweeps = cluster.remote.call(&ListSweeps { limit: 10 }).unwrap();
    sweeps.iter().map(|it| (it.sweep.runs, it.sweep.is_cancelled)).collect()
}

#[test]
fn cancelling_ends_every_sweep_that_a_folder_has_left_in_a_queue() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let test_dir = &cluster.test_dir;
    lose_once_submitted(&cluster, "sweep", 1);
    lose_once_submitted(&cluster, "sweep --seeds 2", 2);
    // This server never answers.
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    server.set_nonblocking(true).unwrap();
    let address = format!("http://{}", server.local_addr().unwrap());
    write_other_cluster_file(test_dir, "servers", vec![address].into());
    let waiting = test_dir.start(&format!("sweep {SEARCHED} --seeds 3 --cluster other.toml"));
    let _call = wait_for("a call", || server.accept().ok());
    signal(waiting.child.id(), Signal::KILL);
    waiting.wait();

    // Without its file, the other cluster fails at once.
    fs::remove_file(test_dir.path("other.toml")).unwrap();
    test_dir.call("sweep --cancel o").exits(2).complains("other.toml");
    assert_eq!(cancelled_by_size(&cluster), [(1, true), (2, true)].into());

    // Neither a cluster that is gone nor a sweep that was cancelled before is in a later sweep's way.
    let _elsewhere = cluster.start(&format!("sweep {}", SEARCHED.replace("--out o", "--out p")));
    wait_for("it to be submitted again", || (!cancelled_by_size(&cluster)[&1]).then_some(()));
    test_dir.call(&format!("sweep {SEARCHED}")).exits(0);
    test_dir.call("sweep --cancel o").exits(0).complains("may go on in the cluster of other.toml");
    assert_eq!(cancelled_by_size(&cluster), [(1, false), (2, true)].into());
}

#[test]
fn cancelling_ends_the_runs_of_a_lost_search_and_leaves_a_sweep_that_has_ended() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    lose_once_submitted(&cluster, "sweep --seeds 5", 5);
    cluster.up(1);
    cluster.call(&format!("sweeps attach {}", cluster.sweep_of(5))).exits(0);

    let lost = cluster.start(&format!("{} {SEARCHED} {ENDLESS}", SEARCHES[2]));
    cluster.run_where("a run of the search", |run| run.result.is_none());
    signal(lost.child.id(), Signal::KILL);
    lost.wait();
    cluster.test_dir.call("sweep --cancel o").exits(0).prints("The search has ended");
    let mut cancelled = cancelled_by_size(&cluster);
    assert_eq!(cancelled.remove(&5), Some(false));
    assert_eq!(Vec::from_iter(cancelled.into_values()), [true]);
}

#[test]
fn cancelling_leaves_an_earlier_sweep_of_the_folder_that_somebody_else_is_waiting_for() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let start_as_bob = |seeds: usize| {
        let searched = SEARCHED.replace("--out o", &format!("--out bob-{seeds}"));
        let sweep = format!("sweep --seeds {seeds} {searched} {THERE}");
        cluster.test_dir.start_under("env FABRIC_BENCH_USER=somebody-else", &sweep)
    };
    // Bob has submitted this sweep before the folder's command does.
    let _first = start_as_bob(1);
    cluster.sweep_of(1);
    let joined = cluster.start(&format!("sweep {SEARCHED}"));
    wait_until_accepted(&cluster.test_dir, &joined);
    signal(joined.child.id(), Signal::KILL);
    joined.wait();
    // He takes this one up after it was cancelled.
    lose_once_submitted(&cluster, "sweep --seeds 2", 2);
    cluster.call(&format!("sweeps cancel {}", cluster.sweep_of(2))).exits(0);
    let _second = start_as_bob(2);
    wait_for("it to be submitted again", || (!cancelled_by_size(&cluster)[&2]).then_some(()));

    lose_once_submitted(&cluster, "sweep --seeds 3", 3);
    let cancelled = cluster.test_dir.call("sweep --cancel o").exits(0);
    assert_eq!(cancelled_by_size(&cluster), [(1, false), (2, false), (3, true)].into());
    cancelled.complains("belongs to somebody-else");
}

#[test]
fn cancelling_again_leaves_the_sweep_to_somebody_who_has_taken_it_up_since() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    lose_once_submitted(&cluster, "sweep", 1);
    cluster.test_dir.call("sweep --cancel o").exits(0);
    assert_eq!(cancelled_by_size(&cluster), [(1, true)].into());
    let sweep = format!("sweep {} {THERE}", SEARCHED.replace("--out o", "--out p"));
    let _theirs = cluster.test_dir.start_under("env FABRIC_BENCH_USER=somebody-else", &sweep);
    wait_for("its run", || cluster.runs()[0].state.is_pending().then_some(()));

    let again = cluster.test_dir.call("sweep --cancel o").exits(0);
    assert_eq!(cancelled_by_size(&cluster), [(1, false)].into());
    again.complains("belongs to somebody-else");
}

#[test]
fn cancelling_does_not_warn_of_an_earlier_sweep_that_was_deleted() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    lose_once_submitted(&cluster, "sweep", 1);
    let sweep = cluster.sweep_of(1);
    cluster.call(&format!("sweeps cancel {sweep}")).exits(0);
    cluster.call(&format!("runs delete --sweep {sweep}")).exits(0);

    lose_once_submitted(&cluster, "sweep --seeds 2", 2);
    cluster.test_dir.call("sweep --cancel o").exits(0);
    let names = names_in(&cluster.test_dir.path("o"));
    assert!(!names.iter().any(|name| name.starts_with(".submitted-")), "{names:?}");
}

#[test]
fn a_sweep_can_be_detached_in_the_folder_of_a_search() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let test_dir = &cluster.test_dir;
    write_other_cluster_file(test_dir, "token", "0".repeat(64).into());
    cluster.call(&format!("{} {SEARCHED}", SEARCHES[0])).exits(0);
    let sweep = format!("sweep {SEARCHED} --detach");
    test_dir.call(&format!("{sweep} --cluster other.toml")).exits(3).complains("token");
    cluster.call(&sweep).exits(0).prints("under way");
    test_dir.call("sweep --watch o").exits(0).prints("1 of 1 runs done");
}

#[test]
fn attaching_to_a_sweep_leaves_no_verdicts_of_another_beside_its_table() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.call("sweep scenario.toml --verdicts --out o").exits(0);
    cluster.call("sweep scenario.toml --scheme hpcc --out other").exits(0);
    for (runs, are_its_own) in [(2, true), (1, false)] {
        cluster.call(&format!("sweeps attach {} --out o", cluster.sweep_of(runs))).exits(0);
        assert_eq!(cluster.test_dir.path("o/verdicts.json").exists(), are_its_own);
    }
}

#[test]
fn attaching_to_a_sweep_keeps_the_table_of_another_whose_verdicts_were_edited() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.call("sweep scenario.toml --verdicts --out o").exits(0);
    cluster.call("sweep scenario.toml --scheme hpcc --out other").exits(0);
    cluster.test_dir.write("o/verdicts.json", "[]");
    let earlier = results_in_folder(&cluster.test_dir);
    for _ in 0..2 {
        let attach = format!("sweeps attach {} --out o", cluster.sweep_of(1));
        cluster.call(&attach).exits(2).complains("verdicts.json");
        assert!(results_in_folder(&cluster.test_dir) == earlier);
    }
}

#[test]
fn attaching_to_a_sweep_leaves_no_verdicts_of_another_whose_table_was_moved_away() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.call("sweep scenario.toml --verdicts --out o").exits(0);
    cluster.call("sweep scenario.toml --scheme hpcc --out other").exits(0);
    fs::rename(cluster.test_dir.path("o/sweep.csv"), cluster.test_dir.path("mine.csv")).unwrap();
    cluster.call(&format!("sweeps attach {} --out o", cluster.sweep_of(1))).exits(0);
    assert!(!cluster.test_dir.path("o/verdicts.json").exists());

    cluster.test_dir.write("verdicts.json", "mine");
    cluster.call(&format!("sweeps attach {} --out .", cluster.sweep_of(1))).exits(0);
    assert_eq!(fs::read(cluster.test_dir.path("verdicts.json")).unwrap(), b"mine");
}

#[test]
fn a_sweep_that_is_given_again_does_not_take_an_attached_table_for_its_own() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let test_dir = &cluster.test_dir;
    cluster.call("sweep scenario.toml --out other").exits(0);
    let sweep = format!("sweep scenario.toml --scheme hpcc {ENDLESS} --out o");
    let lost = cluster.start(&sweep);
    wait_until_accepted(test_dir, &lost);
    signal(lost.child.id(), Signal::KILL);
    lost.wait();
    cluster.call(&format!("sweeps attach {} --out o", cluster.sweep_of(2))).exits(0);

    let again = cluster.start(&sweep);
    wait_until_accepted(test_dir, &again);
    assert!(!test_dir.path("o/sweep.csv").exists());
}

/// Runs one scheme into `out` with this limit on the reads, and returns the verdict that it writes.
fn verdict_under(cluster: &Cluster, scheme: &str, limit: &str, out: &str, flags: &str) -> Value {
    let set = format!("--set requirements.read_p99={limit}");
    let run = format!("run scenario.toml --scheme {scheme} {set} --out {out} --json {flags}");
    let printed = cluster.test_dir.call(&run).exits(0).stdout;
    serde_json::from_str::<Value>(&printed).unwrap()["verdict"].take()
}

#[test]
fn report_repeats_the_verdict_of_a_command_that_a_cluster_answered_with_an_old_result() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    verdict_under(&cluster, "dcqcn", "10us", "elsewhere", THERE);
    verdict_under(&cluster, "hpcc", "8ms", "o", THERE);
    let verdict = verdict_under(&cluster, "dcqcn", "10us", "o", THERE);

    assert_eq!(cluster.test_dir.run_folder("o", "dcqcn", 1).summary()["saved"], false);
    assert_eq!(report(&cluster.test_dir, ""), verdict);
}

#[test]
fn a_plain_copy_of_a_saved_folder_is_judged_by_the_latest_commands_requirements() {
    let cluster = Cluster::with_workers(1);
    let test_dir = &cluster.test_dir;
    verdict_under(&cluster, "hpcc", "8ms", "o", "");
    verdict_under(&cluster, "dcqcn", "10us", "o", THERE);
    cluster.call("save o/hpcc").exits(0);
    let verdict = report(test_dir, "");
    assert_eq!(verdict["standings"][0]["requirements"][0]["mark"], "fail");

    for (scheme, later) in [("dcqcn", 100), ("hpcc", 200)] {
        let copied = SystemTime::now() + Duration::from_secs(later);
        let path = test_dir.run_folder("o", scheme, 1).path("scenario.toml");
        fs::File::open(path).unwrap().set_modified(copied).unwrap();
    }
    assert_eq!(report(test_dir, ""), verdict);
}

#[test]
fn no_failed_read_of_a_scenario_has_a_run_saved_with_figures_that_were_taken_without_it() {
    let cluster = Cluster::with_workers(0);
    let test_dir = &cluster.test_dir;
    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let save = format!("save o {THERE}");
    test_dir.call_with_each_failed_read("seed-1/scenario.toml", &save, |_| {
        for listed in cluster.runs() {
            assert!(listed.result.is_none_or(|it| it.measured.hardware.is_some()));
        }
    });
}
