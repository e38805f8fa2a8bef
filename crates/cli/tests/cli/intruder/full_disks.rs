//! A disk that fills up: the command says so, ends with code 3, and leaves nothing half written.

use std::fs;
use std::path::Path;

use super::Finally;
use crate::harness::{Ended, INCAST, TestDir, names_in, wait_for};
use crate::namespace::Namespace;

const FULL: &str = "No space left on device";
/// Each stops a command at another point. A page takes more than the last.
const KIBIBYTES_FREE: [u64; 7] = [0, 4, 12, 40, 80, 200, 1000];

struct SmallDisk {
    test_dir: TestDir,
    inside: Namespace,
}

impl SmallDisk {
    fn new() -> Option<Self> {
        let test_dir = TestDir::with_scenario(INCAST);
        Some(Self { inside: Namespace::with_disk(&test_dir, "16m")?, test_dir })
    }

    fn call(&self, args: &str) -> Ended {
        self.test_dir.start_under(&self.inside.wrapper(), args).wait()
    }

    fn leave_free(&self, kibibytes: u64) {
        let disk = rustix::fs::statvfs(self.inside.on_disk("")).unwrap();
        let ballast = (disk.f_bavail * disk.f_frsize).saturating_sub(kibibytes << 10);
        fs::write(self.inside.on_disk("ballast"), vec![0; ballast as usize]).unwrap();
    }

    /// A deleted file keeps its blocks while it is open, and a child that another test is starting
    /// holds copies of our descriptors until it calls `exec`. So the file is emptied first.
    fn make_room(&self) {
        let ballast = self.inside.on_disk("ballast");
        fs::write(&ballast, []).unwrap();
        fs::remove_file(ballast).unwrap();
    }

    /// Runs a command that writes to `disk/o`, with less room than it needs and then with enough.
    fn fails_and_then_goes_on(&self, args: &str, kibibytes_free: &[u64]) {
        for &kibibytes in kibibytes_free {
            _ = fs::remove_dir_all(self.inside.on_disk("o"));
            self.leave_free(kibibytes);
            let failed = self.call(args).exits(3).complains(FULL);
            assert!(!failed.stderr.contains("still trying"), "{}", failed.stderr);
            self.assert_whole("o");

            self.make_room();
            self.call(args).exits(0);
        }
    }

    fn assert_whole(&self, name: &str) {
        let path = self.inside.on_disk(name);
        let shown = names_in(&path).into_iter().filter(|it| !it.starts_with('.'));
        shown.for_each(|below| self.assert_whole(&format!("{name}/{below}")));
        let Ok(text) = fs::read_to_string(&path) else { return };
        let is_whole = match Path::new(name).extension().and_then(|it| it.to_str()) {
            Some("json") => serde_json::from_str::<serde_json::Value>(&text).is_ok(),
            Some("html") => text.trim_end().ends_with("</html>"),
            Some("toml" | "csv") => text.ends_with('\n'),
            _ => true,
        };
        assert!(is_whole, "{name} is cut short");
        if let Some(run) =
            name.strip_suffix("summary.json").filter(|_| text.contains("\"finished\""))
        {
            self.call(&format!("check disk/{run}")).exits(0);
        }
    }
}

#[test]
fn runs_sweeps_and_searches_say_so_and_go_on_once_there_is_room() {
    let Some(disk) = SmallDisk::new() else { return };
    for command in [
        "run scenario.toml --checkpoint-every 0s --resume",
        "sweep scenario.toml --vary switch.buffer=8MB,16MB",
        "tune scenario.toml --objective read_p99 --budget 4 --seeds 1 --fresh-seeds 2",
    ] {
        let args = format!("{command} --scheme hpcc --threads 1 --out disk/o");
        disk.fails_and_then_goes_on(&args, &KIBIBYTES_FREE);
    }
}

#[test]
fn a_run_whose_checkpoints_fill_the_disk_can_go_on_without_them() {
    let Some(disk) = SmallDisk::new() else { return };
    disk.leave_free(20);
    disk.call("run scenario.toml --scheme hpcc --out disk/o").exits(3).complains(FULL);
    let checkpoints = disk.inside.on_disk("o/hpcc/seed-1/checkpoints");
    fs::create_dir_all(&checkpoints).unwrap();
    let ballast = disk.inside.on_disk("ballast");
    let blob = checkpoints.join(blake3::hash(&fs::read(&ballast).unwrap()).to_string());
    fs::rename(ballast, &blob).unwrap();

    // The first fails to write its tables, and the second even to take over its folder.
    for _ in 0..2 {
        disk.call("run --resume disk/o").exits(3).complains("seed-1 --checkpoint-every never`");
        assert!(blob.exists());
        disk.leave_free(0);
    }
    disk.call("run --resume disk/o --checkpoint-every never").exits(0);
}

#[test]
fn init_and_export_leave_no_part_of_a_file() {
    let Some(disk) = SmallDisk::new() else { return };
    disk.call("run scenario.toml --scheme hpcc --out whole").exits(0);
    disk.fails_and_then_goes_on("init disk/o/scenario.toml", &[0, 12]);

    disk.leave_free(4);
    disk.call("export whole/hpcc/seed-1 pcap --port 0 --out disk/capture").exits(3).complains(FULL);
    assert_eq!(Vec::from_iter(names_in(&disk.inside.on_disk(""))), ["ballast", "o"]);
}

#[test]
fn fetching_does_not_blame_the_servers_for_this_machines_disk() {
    let Some(disk) = SmallDisk::new() else { return };
    let _cluster = Finally(&disk.test_dir, String::new(), "cluster down --dir c");
    disk.test_dir.call("cluster up --local --servers 1 --workers 1 --threads 1 --dir c").exits(0);
    let there = "--cluster c/cluster.toml";
    disk.call(&format!("run scenario.toml --scheme hpcc --out whole {there}")).exits(0);
    let listed = disk.call(&format!("runs list --json {there}")).exits(0).stdout;
    let listed: serde_json::Value = serde_json::from_str(&listed).unwrap();
    let run = listed["runs"][0]["key"].as_str().unwrap();

    disk.fails_and_then_goes_on(&format!("runs fetch {run} --out disk/o {there}"), &[0, 12, 40]);
}

#[test]
fn a_live_node_whose_disk_fills_up_says_so_and_loses_nothing() {
    let Some(disk) = SmallDisk::new() else { return };
    disk.test_dir.write("pair.toml", "[topology]\nkind = \"star\"\nhosts = 2\n");
    let _fabric = Finally(&disk.test_dir, disk.inside.wrapper(), "live down --dir disk/f");
    disk.leave_free(0);
    disk.call("live up pair.toml --dir disk/f").exits(3).complains(FULL);
    disk.make_room();
    disk.call("live up pair.toml --dir disk/f").exits(0);
    disk.test_dir.write("payload", [0; 1 << 20].repeat(4));
    let send = "send --dir disk/f --host 0 --to 1";
    disk.call(&format!("{send} before")).exits(0);

    disk.leave_free(0);
    disk.call(&format!("{send} --file payload --wait 1")).exits(3);
    let status = || disk.call("live status --dir disk/f").stdout;
    wait_for("the reason", || status().contains(FULL).then_some(()));

    disk.make_room();
    disk.call("live up --dir disk/f").exits(0);
    disk.call("recv --dir disk/f --host 1 --count 1 --stdout").exits(0).prints("before");
}

#[test]
fn output_that_cannot_be_written_never_makes_a_command_panic() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    test_dir.write("full.sh", r#"exec "$@" >/dev/full"#);
    test_dir.write("both.sh", r#"exec "$@" >/dev/full 2>&1"#);
    test_dir.write("closed.sh", r#"mkfifo pipe; exec 3<>pipe >pipe 2>&1 3<&-; rm pipe; exec "$@""#);
    let call = |script: &str, args| test_dir.start_under(&format!("sh {script}.sh"), args).wait();

    for args in ["schemes", "check o", "report o", "export o/hpcc/seed-1 messages"] {
        call("full", args).exits(3).complains(FULL);
        call("both", args).exits(3);
        call("closed", args).exits(0);
    }
    for script in ["both", "closed"] {
        call(script, "run nothing.toml").exits(2);
    }
}

#[test]
fn an_export_of_configuration_that_does_not_fit_leaves_the_earlier_one_whole() {
    let Some(disk) = SmallDisk::new() else { return };
    let export = "config export starter --scheme dcqcn --out disk/o";
    disk.fails_and_then_goes_on(export, &[0, 4, 12, 40]);

    let read = |name| fs::read(disk.inside.on_disk(&format!("o/{name}"))).unwrap();
    let names = ["rounded.toml", "notes.md", "nvue/leaf-0.sh", "sonic/leaf-0/config_db.json"];
    let earlier = names.map(read);
    disk.leave_free(8);
    disk.call(&format!("{export} --set topology.hosts_per_leaf=40")).exits(3).complains(FULL);
    assert!(names.map(read) == earlier);
}
