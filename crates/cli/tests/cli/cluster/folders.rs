//! Whose a server's folder is, what takes its room, and what machine a server is on.

use std::fs;
use std::process::Command;
use std::time::Duration;

use fabric_cluster::api::{Blob, GetStatus, PutBlob};
use fabric_cluster::{Kind, Remote};

use super::{Cluster, SERVERS, THERE, own_addresses};
use crate::harness::{INCAST, Running, TestDir, say_skipped, wait_for};

pub(super) const UNSHARE: &str = "unshare --map-root-user --mount";

/// Whether this user can run `script` in a mount namespace. If not, the test says that it is skipped.
pub(super) fn can_mount(test_dir: &TestDir, script: &str) -> bool {
    let trial = format!("{UNSHARE} sh {script} true");
    let trial = Command::new("sh").args(["-c", &trial]).current_dir(test_dir.path("")).output();
    let can_mount = trial.unwrap().status.success();
    if !can_mount {
        say_skipped("this user cannot make a mount namespace");
    }
    can_mount
}

/// Starts a server that must refuse its folder, and returns once it has. It fails, and does not
/// wait for ever, if the server takes the folder and so comes to answer.
#[track_caller]
pub(super) fn assert_refused(test_dir: &TestDir, files: &str, dir: &str, why: &str) {
    let mut server = test_dir.start(&format!("cluster server {files}/server-1.toml --dir {dir}"));
    let remote = Remote::open(&test_dir.path(files)).unwrap();
    let impatient = remote.client.with_retry_timeout(Duration::ZERO);
    wait_for("it to end", || {
        assert!(remote.wait(impatient.call(&GetStatus {})).is_err(), "it took {dir}");
        server.child.try_wait().unwrap()
    });
    server.wait().exits(2).complains(why);
}

#[test]
fn a_server_refuses_another_clusters_folder_whichever_part_of_it_is_left() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let (test_dir, [host, ..]) = (&cluster.test_dir, own_addresses());
    test_dir.call("cluster down --dir c").exits(0);
    test_dir.call(&format!("cluster setup --servers {host} --dir new")).exits(0);

    assert_refused(test_dir, "new", "c/server-1", "another cluster");
    fs::create_dir(test_dir.path("only-store")).unwrap();
    fs::rename(test_dir.path("c/server-1/store"), test_dir.path("only-store/store")).unwrap();
    assert_refused(test_dir, "new", "only-store", "another cluster");
    assert_refused(test_dir, "new", "c/server-1", "another cluster");
    // An earlier build left no mark, but it did leave its cluster's certificate.
    fs::remove_file(test_dir.path("c/server-1/cluster-id")).unwrap();
    assert_refused(test_dir, "new", "c/server-1", "another cluster");
    // Its own cluster still takes the folder, whose store is lost.
    cluster.up_afresh(0);
}

#[test]
fn neither_a_server_nor_up_touches_files_that_are_not_its_own() {
    let (test_dir, [host, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
    test_dir.call(&format!("cluster setup --servers {host} --dir team")).exits(0);
    let plant = |path: &str| {
        fs::create_dir_all(test_dir.path(path).parent().unwrap()).unwrap();
        test_dir.write(path, "mine");
        test_dir.path(path)
    };
    for (dir, name) in [("a", "key.pem"), ("b", "store/incoming/list"), ("d", "etcd/data/db")] {
        let planted = plant(&format!("{dir}/{name}"));
        assert_refused(&test_dir, "team", dir, "is not empty");
        assert_eq!(fs::read(planted).unwrap(), b"mine");
    }

    let notes = plant("c/worker-1/notes.txt");
    fs::create_dir_all(test_dir.path("c/server-1/lost+found")).unwrap();
    let up = test_dir.call("cluster up --local --servers 1 --workers 1 --threads 1 --dir c");
    test_dir.call("cluster down --dir c");
    up.exits(0);
    assert!(notes.exists());
}

#[test]
fn setup_overwrites_no_servers_file() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("cluster setup --servers a,b,c --dir c").exits(0);
    let before = fs::read(test_dir.path("c/server-3.toml")).unwrap();
    for lost in ["cluster", "server-1", "server-2"] {
        fs::remove_file(test_dir.path(&format!("c/{lost}.toml"))).unwrap();
    }

    test_dir.call("cluster setup --servers a,b,c --dir c").exits(2).complains("server-3.toml");
    assert_eq!(fs::read(test_dir.path("c/server-3.toml")).unwrap(), before);
    assert!(!test_dir.path("c/server-1.toml").exists());
}

#[test]
fn setup_syncs_its_folder_after_the_last_file_and_the_names_of_new_folders() {
    if !Command::new("strace").arg("true").output().is_ok_and(|it| it.status.success()) {
        return say_skipped("strace is not installed, or may not trace");
    }
    let test_dir = TestDir::with_scenario(INCAST);
    let setup = "cluster setup --servers a,b,c --dir new/c";
    test_dir.start_under("strace -f -y -e trace=fsync -o syncs", setup).wait().exits(0);

    let syncs = fs::read_to_string(test_dir.path("syncs")).unwrap();
    let synced = Vec::from_iter(syncs.lines().filter_map(|line| line.split(['<', '>']).nth(1)));
    let [root, new, dir] = ["", "new", "new/c"].map(|it| test_dir.path(it).canonicalize().unwrap());
    assert!([root, new].iter().all(|it| synced.contains(&it.to_str().unwrap())), "{syncs}");
    assert_eq!(synced.last().copied(), dir.to_str());
}

#[test]
fn containers_that_have_boot_ids_of_their_own_are_one_machine() {
    let test_dir = TestDir::with_scenario(INCAST);
    let enter = "mount --bind $1 /proc/sys/kernel/random/boot_id && shift && exec \"$@\"";
    test_dir.write("container", enter);
    if !can_mount(&test_dir, "container container") {
        return;
    }
    let hosts = own_addresses().join(",");
    test_dir.call(&format!("cluster setup --servers {hosts} --dir c")).exits(0);
    let _servers: [Running; 3] = SERVERS.map(|name| {
        test_dir.write(name, format!("the boot id of {name}\n"));
        let server = format!("cluster server c/{name}.toml --dir c/{name}");
        test_dir.start_under(&format!("{UNSHARE} sh container {name}"), &server)
    });
    let remote = Remote::open(&test_dir.path("c")).unwrap();
    let status = wait_for("the servers", || {
        remote.call(&GetStatus {}).ok().filter(|status| status.servers.len() == 3)
    });

    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    test_dir.call(&format!("save o {THERE}")).exits(3).prints("not saved");
    assert!(status.warnings.iter().any(|it| it.contains("cannot tell which machine")));
}

#[test]
fn a_cluster_warns_of_a_disk_that_is_nearly_full() {
    let (test_dir, [host, ..]) = (TestDir::new(), own_addresses());
    // The disk is the test's own, because other programs change the room on a shared one.
    let enter = "mkdir -p disk etcd && mount -t tmpfs -o size=40m small disk && ln -s ../etcd disk";
    test_dir.write("small", format!("{enter} && exec \"$@\""));
    if !can_mount(&test_dir, "small") {
        return;
    }
    test_dir.call(&format!("cluster setup --servers {host} --dir c")).exits(0);
    let settings = fs::read_to_string(test_dir.path("c/server-1.toml")).unwrap();
    test_dir.write("c/server-1.toml", format!("keep_free_mb = 38\n{settings}"));
    let server = "cluster server c/server-1.toml --dir disk";
    let _server = test_dir.start_under(&format!("{UNSHARE} sh small"), server);
    let cluster = Cluster { remote: Remote::open(&test_dir.path("c")).unwrap(), test_dir };
    wait_for("the server's status", || {
        let status = cluster.remote.call(&GetStatus {}).ok();
        status.filter(|it| it.servers.iter().any(|it| it.room_bytes > 0))
    });
    cluster.call("cluster status").exits(0).prints("the disk is nearly full on server-1");
}

#[test]
fn checkpoints_that_fill_a_disk_give_way_to_a_result() {
    let (test_dir, [host, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
    // etcd is kept off the small disk.
    let enter = "mkdir -p disk etcd && mount -t tmpfs -o size=4m small disk && ln -s ../etcd disk";
    test_dir.write("small", format!("{enter} && exec \"$@\""));
    if !can_mount(&test_dir, "small") {
        return;
    }
    test_dir.call(&format!("cluster setup --servers {host} --dir c")).exits(0);
    let server = "cluster server c/server-1.toml --dir disk";
    let _server = test_dir.start_under(&format!("{UNSHARE} sh small"), server);
    let cluster = Cluster { remote: Remote::open(&test_dir.path("c")).unwrap(), test_dir };
    wait_for("the server", || cluster.remote.call(&GetStatus {}).ok());
    let command = cluster.start("run scenario.toml --scheme hpcc --out o");
    cluster.sweep_of(1);
    let (run, impatient) =
        (cluster.runs()[0].key, cluster.remote.client.with_retry_timeout(Duration::ZERO));
    let mut blobs = (0u32..).map(|number| Blob(number.to_le_bytes().repeat(4096)));
    wait_for("a full disk", || {
        let put = PutBlob { run, blob: blobs.next().unwrap() };
        cluster.remote.wait(impatient.call(&put)).err().filter(|it| it.kind == Kind::DiskFull)
    });

    let _worker = cluster.start("cluster worker --threads 1 --scratch c");
    cluster.run_where("the result", |run| run.result.is_some());
    command.wait().exits(0);
}

#[test]
fn the_folders_and_logs_of_servers_and_workers_are_private_whatever_the_umask() {
    use std::os::unix::fs::PermissionsExt;

    let cluster = Cluster::new("--servers 1 --workers 1");
    let test_dir = &cluster.test_dir;
    test_dir.call("cluster down --dir c").exits(0);
    let existing = ["c/server-1", "c/server-1/store", "c/worker-1"];
    for name in existing {
        fs::set_permissions(test_dir.path(name), fs::Permissions::from_mode(0o777)).unwrap();
    }
    test_dir.write("lax", "umask 0; exec \"$@\"");
    let up = "cluster up --local --dir c --threads 1 --workers 2";
    test_dir.start_under("sh lax", up).wait().exits(0);
    for name in existing.into_iter().chain(["c/worker-2", "c/worker-2.log", "c/worker-2.pid"]) {
        assert_eq!(
            test_dir.path(name).metadata().unwrap().permissions().mode() & 0o077,
            0,
            "{name}"
        );
    }
}

#[test]
fn a_server_closes_only_its_own_folders_in_one_that_another_user_owns() {
    use std::os::unix::fs::{PermissionsExt, chown};

    let cluster = Cluster::new("--servers 1 --workers 0");
    cluster.kill_server("server-1");
    let dir = cluster.test_dir.path("c/server-1");
    fs::set_permissions(&dir, fs::Permissions::from_mode(0o770)).unwrap();
    if chown(&dir, Some(rustix::process::geteuid().as_raw() + 1), None).is_err() {
        return say_skipped("this user cannot give a folder away");
    }
    cluster.up(0);
    let mode = |name| dir.join(name).metadata().unwrap().permissions().mode() & 0o077;
    assert_eq!(["", "store", "etcd", "pending"].map(mode), [0o070, 0, 0, 0]);
}

#[test]
fn a_server_leaves_the_modes_of_volumes_that_another_user_owns_in_its_folder() {
    use std::os::unix::fs::{PermissionsExt, chown};

    let cluster = Cluster::new("--servers 1 --workers 0");
    cluster.kill_server("server-1");
    let folders =
        ["", "store", "etcd", "pending"].map(|it| cluster.test_dir.path("c/server-1").join(it));
    for volume in &folders[1..] {
        fs::set_permissions(volume, fs::Permissions::from_mode(0o770)).unwrap();
        if chown(volume, Some(rustix::process::geteuid().as_raw() + 1), None).is_err() {
            return say_skipped("this user cannot give a folder away");
        }
    }
    cluster.up(0);
    let modes = folders.map(|it| it.metadata().unwrap().permissions().mode() & 0o077);
    assert_eq!(modes, [0, 0o070, 0o070, 0o070]);
}
