//! Once `remove-server` or `change-token` has returned, the removed server's file and the earlier token open nothing.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, Stdio};

use fabric_cluster::{Kind, Remote};
use serde_json::json;

use super::{Cluster, bundle, own_addresses};
use crate::harness::{INCAST, TestDir, names_in, wait_for};

/// Listens with a server's certificate, says that no certificate is revoked, and notes all that it is sent.
const LISTEN: &str = "
import socket, ssl, sys
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain('pair.pem')
listener = socket.create_server((sys.argv[1], 7470))
print(flush=True)
body = b'{\"serials\": [], \"is_caught_up\": true}'
while True:
    try:
        with tls.wrap_socket(listener.accept()[0], server_side=True) as link:
            open('heard', 'ab', 0).write(link.recv(65536))
            link.sendall(b'HTTP/1.1 200 OK\\r\\nconnection: close\\r\\ncontent-length: %d\\r\\n\\r\\n%s' % (len(body), body))
    except OSError:
        pass";

/// Opens a connection to etcd. After a line of input, it exits with 0 if that still works.
const HOLD: &str = "
import http.client, ssl, sys
tls = ssl.create_default_context(cafile='authority.pem')
tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
tls.load_cert_chain('pair.pem')
link = http.client.HTTPSConnection(sys.argv[1].removeprefix('https://'), context=tls)
link.request('GET', '/version')
print(link.getresponse().read(), flush=True)
input()
link.request('GET', '/version')
link.getresponse()";

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

impl Cluster {
    fn with_tls(test_dir: TestDir, flags: &str) -> Self {
        let hosts = [own_addresses(), own_addresses()].concat()[..4].join(",");
        test_dir
            .call(&format!(
                "cluster setup --servers {hosts} --dir c --as-separate-machines {flags}"
            ))
            .exits(0);
        Self { remote: Remote::open(&test_dir.path("c")).unwrap(), test_dir }
    }

    fn table_of(&self, file: &str) -> toml::Table {
        self.text_of(file).parse().unwrap()
    }

    fn write_pair(&self, pair: &toml::Value) {
        self.test_dir.write(
            "pair.pem",
            ["key", "certificate"].map(|it| pair[it].as_str().unwrap()).concat(),
        );
    }

    /// Starts a script, and waits for its first line.
    fn python(&self, script: &str, argument: &str) -> Process {
        let mut python = Command::new("python3");
        python.args(["-c", script, argument]).current_dir(self.test_dir.path(""));
        let mut child = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        assert!(BufReader::new(child.stdout.take().unwrap()).lines().next().is_some());
        Process(child)
    }

    fn change_token(&self) -> String {
        self.test_dir.call("cluster change-token --dir c").exits(0);
        self.team_file().token
    }
}

#[test]
fn no_command_sends_its_token_to_a_removed_servers_certificate() {
    let cluster = Cluster::with_tls(TestDir::with_scenario(INCAST), "");
    let mut servers = cluster.start_servers(1..=4);
    cluster.wait_until_up_to_date(4);
    cluster.copy("c/cluster.toml", "users.toml");
    let (file, pair) = (cluster.team_file(), cluster.table_of("c/server-4.toml")["tls"].clone());
    cluster.remove_server_in_the_end(4);
    servers.remove(&4);
    cluster.write_pair(&pair);
    let _listener =
        cluster.python(LISTEN, file.servers[3]["https://".len()..].trim_end_matches(":7470"));

    for _ in 0..24 {
        cluster.test_dir.call("runs list --cluster users.toml").exits(0);
    }
    drop(servers);
    cluster
        .test_dir
        .call("runs list --cluster users.toml")
        .exits(3)
        .complains("has not been removed");
    let heard =
        String::from_utf8_lossy(&fs::read(cluster.test_dir.path("heard")).unwrap()).into_owned();
    assert!(heard.contains("Bearer") && !heard.contains(&file.token), "{heard}");
}

#[test]
fn a_removal_ends_the_connections_that_its_servers_certificate_has_to_etcd() {
    let cluster = Cluster::new("--servers 4 --workers 0 --as-separate-machines");
    let etcd = &cluster.table_of("c/server-4.toml")["etcd"];
    cluster.write_pair(&etcd["client"]);
    cluster.test_dir.write("authority.pem", etcd["authority"].as_str().unwrap());
    let hold = |index: usize| cluster.python(HOLD, etcd["endpoints"][index].as_str().unwrap());
    let still_works = |mut held: Process| {
        writeln!(held.0.stdin.as_ref().unwrap()).unwrap();
        held.0.wait().unwrap().success()
    };
    assert!(still_works(hold(0)));
    let held = [0, 1, 2].map(hold);
    cluster.remove_server_in_the_end(4);
    assert_eq!(held.map(still_works), [false; 3]);
}

#[test]
fn a_copy_of_a_servers_file_is_given_no_key_and_other_users_cannot_read_a_servers() {
    let cluster = Cluster::with_workers(0);
    cluster.save_runs(1, 1);
    for number in 1..=3 {
        let key = cluster.test_dir.path(&format!("c/server-{number}/store/hand-over-key.json"));
        assert_eq!(wait_for("its key", || key.metadata().ok()).permissions().mode() & 0o777, 0o600);
    }
    let proof = cluster.server_file("c/server-3.toml").as_caller().token;
    assert_eq!(
        cluster.answer_to(&proof, "POST /api/peer/hand-over-key", &json!({})),
        (200, "null".into())
    );
}

#[test]
fn running_servers_take_up_a_new_token_at_once_and_keep_it_whatever_their_files_say() {
    let cluster = Cluster::with_workers(0);
    let (old, run) = (cluster.team_file().token, cluster.save_runs(1, 1).remove(0));
    let old_proof = cluster.server_file("c/server-2.toml").as_caller().token;
    cluster.copy("c/server-1.toml", "old.toml");
    let forged = json!({"token": "a token of somebody else's"});
    assert_eq!(cluster.answer_to(&old, "POST /api/peer/token", &forged).0, 400);

    let new = cluster.change_token();
    let download = format!("GET /api/peer/files/{}", bundle(&run));
    let assert_changed = || {
        assert_eq!(wait_for("the runs", || cluster.runs_for(&new).ok()), 1);
        assert_eq!(
            [&old, &old_proof].map(|it| cluster.answer_to(it, &download, &json!({})).0),
            [401; 2]
        );
        wait_for("its pages", || {
            (cluster.answer_to(&new, "GET /", &json!({})).0 == 200).then_some(())
        });
    };
    assert_eq!(cluster.runs_for(&old), Err(Kind::Unauthorized));
    assert_changed();
    cluster.kill_server("server-1");
    let _first = cluster.test_dir.start("cluster server old.toml --dir c/server-1");
    assert_changed();
    assert_eq!(cluster.save_runs(2, 1).len(), 2);
}

#[test]
fn a_server_that_comes_back_from_before_a_new_token_gives_the_old_one_nothing_and_stops_nobody() {
    let cluster = Cluster::with_workers(0);
    let (old, run) = (cluster.team_file().token, cluster.save_runs(1, 1).remove(0));
    cluster.wait_for_copies(3, std::slice::from_ref(&run), &[1, 2, 3]);
    cluster.kill_server("server-1");
    cluster.copy("c/server-1.toml", "old.toml");
    cluster
        .test_dir
        .call("cluster change-token --dir c")
        .exits(0)
        .complains("server-1 did not answer");

    let _first = cluster.test_dir.start("cluster server old.toml --dir c/server-1");
    wait_for("its name", || {
        cluster.status().warnings.into_iter().find(|it| it.contains("server-1 has another token"))
    });
    let record = names_in(&cluster.test_dir.path("c/server-1/store/records")).pop_first().unwrap();
    let [subject, time, checksum] = Vec::from_iter(record.split('.'))[..] else {
        panic!("{record}")
    };
    let names = json!({"names": [[subject, time.parse::<i64>().unwrap(), checksum]]});
    assert_eq!(cluster.answer_to(&old, "POST /api/peer/records", &names).0, 503);
    assert_eq!(
        cluster.answer_to(&old, &format!("GET /api/peer/files/{}", bundle(&run)), &json!({})).0,
        503
    );
    (0..24).for_each(|_| _ = cluster.call("runs list").exits(0));

    // A repeat reaches it by the token that it still has.
    cluster.change_token();
    cluster.wait_until_up_to_date(3);
}

#[test]
fn no_token_is_changed_without_every_servers_file() {
    let cluster = Cluster::with_workers(0);
    let token = cluster.team_file().token;
    fs::remove_file(cluster.test_dir.path("c/server-2.toml")).unwrap();
    cluster
        .test_dir
        .call("cluster change-token --dir c")
        .exits(2)
        .complains("lacks the file of the server");
    assert_eq!(cluster.team_file().token, token);
}

#[test]
fn a_removal_succeeds_only_once_the_team_has_shut_that_server_out_of_its_etcd() {
    let (test_dir, [host, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
    // The files of other clusters serve as etcd's certificate and as the team's two for clients.
    let [_, old, new] = ["own", "old", "new"].map(|name| {
        test_dir.call(&format!("cluster setup --servers {host} --dir {name}")).exits(0);
        let text = fs::read_to_string(test_dir.path(&format!("{name}/server-1.toml"))).unwrap();
        let file: toml::Table = text.parse().unwrap();
        let pems =
            [&file["cluster"]["authority"], &file["tls"]["certificate"], &file["tls"]["key"]];
        for (what, pem) in ["ca", "cert", "key"].into_iter().zip(pems) {
            test_dir.write(&format!("{name}/{what}.pem"), pem.as_str().unwrap());
        }
        file["tls"].clone()
    });
    let (url, root) = (format!("https://{host}:7471"), test_dir.path(""));
    let start_etcd = |trusted: &str| {
        // etcd's gateway calls etcd with its own certificate.
        let authorities = ["own/ca.pem", trusted].map(|it| fs::read(root.join(it)).unwrap());
        fs::write(root.join("trusted.pem"), authorities.concat()).unwrap();
        let mut etcd = Command::new("etcd");
        etcd.args([
            "--listen-client-urls",
            &url,
            "--advertise-client-urls",
            &url,
            "--data-dir=etcd",
        ]);
        etcd.args(["--listen-peer-urls", &format!("http://{host}:7472")]);
        etcd.args([
            "--cert-file=own/cert.pem",
            "--key-file=own/key.pem",
            "--trusted-ca-file=trusted.pem",
        ]);
        Process(etcd.current_dir(&root).stderr(Stdio::null()).spawn().unwrap())
    };
    let etcd = start_etcd("old/ca.pem");
    let flags = format!(
        "--etcd {url} --etcd-ca own/ca.pem --etcd-cert old/cert.pem --etcd-key old/key.pem"
    );
    let cluster = Cluster::with_tls(test_dir, &flags);
    let servers = cluster.start_servers(1..=4);
    cluster.wait_until_up_to_date(4);
    let refusal =
        || Some(cluster.remove_server(4).exits(3)).filter(|it| it.stderr.contains("off the list"));
    wait_for("its removal", refusal).complains("still opens your etcd");

    drop((servers, etcd));
    for number in 1..=3 {
        let swap = |text: String, what| {
            text.replace(old[what].as_str().unwrap(), new[what].as_str().unwrap())
        };
        cluster.edit_file_of(number, |text| ["certificate", "key"].into_iter().fold(text, swap));
    }
    let _again = (start_etcd("new/ca.pem"), cluster.start_servers(1..=3));
    cluster.wait_until_up_to_date(3);
    cluster.remove_server(4).exits(0);
}
