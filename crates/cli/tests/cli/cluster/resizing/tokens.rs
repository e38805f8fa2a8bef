//! A server's file has no token, so nothing in it opens the API once the server is removed.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use fabric_cluster::api::ListRuns;
use fabric_cluster::{Client, ClusterFile, Hash, Kind, Remote, ServerFile};
use serde_json::{Value, json};

use super::Cluster;
use super::old_lists::end_of;
use crate::harness::{INCAST, TestDir, wait_for};

impl Cluster {
    pub(super) fn text_of(&self, file: &str) -> String {
        fs::read_to_string(self.test_dir.path(file)).unwrap()
    }

    pub(super) fn server_file(&self, file: &str) -> ServerFile {
        ServerFile::read(&self.test_dir.path(file)).unwrap()
    }

    pub(super) fn team_file(&self) -> ClusterFile {
        ClusterFile::read(&self.test_dir.path("c")).unwrap()
    }

    /// How many runs the first server lists for a caller that shows `token`.
    pub(super) fn runs_for(&self, token: &str) -> Result<usize, Kind> {
        let mut file = ClusterFile { token: token.into(), ..self.team_file() };
        file.servers.truncate(1);
        let client = Client::new(&file).unwrap().with_retry_timeout(Duration::ZERO);
        let page = self.remote.wait(client.list(ListRuns { limit: 9, ..ListRuns::default() }));
        page.map(|page| page.runs.len()).map_err(|error| error.kind)
    }

    /// The status and the body of the first server's answer, in a cluster without TLS.
    pub(super) fn answer_to(&self, token: &str, line: &str, body: &Value) -> (u16, String) {
        let (url, body, mut answer) =
            (&self.team_file().servers[0], body.to_string(), String::new());
        let mut stream = TcpStream::connect(&url["http://".len()..]).unwrap();
        let head = format!("Authorization: Bearer {token}\r\nContent-Type: application/json");
        write!(stream, "{line} HTTP/1.0\r\n{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
            .unwrap();
        stream.read_to_string(&mut answer).unwrap();
        (answer[9..12].parse().unwrap(), answer.split_once("\r\n\r\n").unwrap().1.into())
    }
}

#[test]
fn nothing_in_a_removed_servers_file_opens_the_api() {
    let cluster = Cluster::new("--servers 4 --workers 0 --as-separate-machines");
    let (token, file) = (cluster.team_file().token, cluster.server_file("c/server-4.toml"));
    assert!(!cluster.text_of("c/server-4.toml").contains(&token));
    let (proof, bundle) = (file.as_caller().token, super::bundle(&cluster.save_runs(1, 1)[0]));
    let (upload, download) = (Hash::of(b"[]"), format!("GET /api/peer/files/{bundle}"));
    let requests = [
        ("GET /", json!({})),
        ("POST /api/runs/list", json!({"limit": 1})),
        ("POST /api/runs/delete", json!({"runs": []})),
        ("POST /api/peer/merge", json!([])),
        ("POST /api/peer/certificates", json!([])),
        ("POST /api/peer/hand-over-key", json!({})),
        ("POST /api/servers/init", json!({})),
        (&format!("PUT /api/files/{upload}"), json!([])),
    ];
    let statuses = |token| requests.each_ref().map(|it| cluster.answer_to(token, it.0, &it.1).0);
    assert_eq!(statuses(&proof), [200; 8]);
    assert_eq!(statuses(&file.cluster.token), [401; 8]);

    let fourth = cluster.test_dir.path("c/server-4/store/hand-over-key.json");
    wait_for("its key", || fourth.exists().then_some(()));
    assert!(!cluster.remove_server(4).exits(0).stderr.contains("warning"));
    cluster.stored_list_with(1, "removed", 1);
    assert_eq!(statuses(&proof), [503; 8]);
    assert_eq!(cluster.answer_to(&proof, &download, &json!({})).0, 503);
    let remove = json!({"remove": {"index": 1}});
    assert_eq!(cluster.answer_to(&proof, "POST /api/servers/change", &remove).0, 400);
    wait_for("it to forget its key", || (!fourth.exists()).then_some(()));

    // It may read the list, but its own is not taken up.
    let share = |known: &Value| {
        let answer = cluster.answer_to(&proof, "POST /api/peer/members", &json!({"known": known}));
        serde_json::from_str::<Value>(&answer.1).unwrap()
    };
    let list = share(&Value::Null);
    let mut later = list.clone();
    later["version"] = 99.into();
    assert_eq!(share(&later), list);
    assert_eq!(wait_for("the runs", || cluster.runs_for(&token).ok()), 1);
}

#[test]
fn a_server_that_has_lost_its_disk_gives_a_removed_one_no_key() {
    let cluster = Cluster::new("--servers 4 --workers 0 --as-separate-machines");
    let proof = cluster.server_file("c/server-4.toml").as_caller().token;
    cluster.remove_server_in_the_end(4);
    ["server-2", "server-3"].into_iter().for_each(|it| cluster.kill_server(it));
    cluster.lose(1);

    // A user's request tells it the key.
    let _first = cluster.start_server("server-1");
    cluster.wait_until_it_says(0, "catching up");
    let (_, answer) = cluster.answer_to(&proof, "POST /api/peer/hand-over-key", &json!({}));
    assert!(serde_json::from_str::<Hash>(&answer).is_err(), "{answer}");
}

#[test]
fn a_server_with_an_old_or_empty_disk_refuses_a_removed_one_until_a_restore_undoes_the_removal() {
    let cluster = Cluster::new("--servers 4 --workers 0 --as-separate-machines");
    let proof = cluster.server_file("c/server-4.toml").as_caller().token;
    cluster.save_runs(1, 1);
    (1..=4).for_each(|it| cluster.kill_server(&format!("server-{it}")));
    cluster.copy("c", "image");
    let restore = |number: usize| {
        let folder = format!("server-{number}");
        wait_for("its removal", || {
            fs::remove_dir_all(cluster.test_dir.path(&format!("c/{folder}"))).ok()
        });
        cluster.copy(&format!("image/{folder}"), &format!("c/{folder}"));
    };
    let is_noted = |file: &str| cluster.text_of(file).contains("revoked = [\"");
    let status_for =
        |token: &str| cluster.answer_to(token, "POST /api/peer/certificates", &json!([])).0;

    // The first server has a file of its own, which `remove-server` does not reach.
    cluster.copy("c/server-1.toml", "own.toml");
    let start_first = || cluster.test_dir.start("cluster server own.toml --dir c/server-1");
    let servers = (start_first(), cluster.start_servers(2..=4));
    cluster.wait_until_up_to_date(4);
    assert_eq!(status_for(&proof), 200);
    cluster.remove_server_in_the_end(4);
    wait_for("its note", || is_noted("own.toml").then_some(()));
    drop(servers);

    restore(1);
    let old = start_first();
    cluster.wait_until_it_says(0, "catching up");
    let second = cluster.server_file("c/server-2.toml").as_caller().token;
    assert_eq!([status_for(&proof), status_for(&second)], [503, 200]);
    drop(old);
    let empty = cluster.test_dir.start("cluster server c/server-1.toml --dir empty");
    cluster.wait_until_it_says(0, "catching up");
    assert_eq!([status_for(&proof), status_for(&second)], [503, 200]);
    drop(empty);

    (1..=4).for_each(restore);
    cluster.copy("image/server-4.toml", "c/server-4.toml");
    cluster.copy("image/cluster.toml", "c/cluster.toml");
    let _servers = (start_first(), cluster.start_servers(2..=4));
    cluster.wait_until_up_to_date(4);
    assert_eq!(status_for(&proof), 200);
    wait_for("its note to go", || (!is_noted("own.toml")).then_some(()));
}

#[test]
fn a_new_servers_file_lets_it_only_join_and_not_even_that_once_it_is_removed() {
    let cluster = Cluster::with_workers(0);
    cluster.add_server();
    assert!(!cluster.text_of("c/server-4.toml").contains(&cluster.team_file().token));
    let proof = cluster.server_file("c/server-4.toml").as_caller().token;
    assert_eq!(cluster.runs_for(&proof), Err(Kind::Unavailable));
    let remove = json!({"remove": {"index": 1}});
    let (status, answer) = cluster.answer_to(&proof, "POST /api/servers/change", &remove);
    assert!(status == 400 && answer.contains("only ask to be added"), "{answer}");

    cluster.remove_server_in_the_end(4);
    let renumbered = cluster.text_of("c/server-4.removed").replace("number = 4", "number = 5");
    cluster.test_dir.write("c/server-5.toml", renumbered);
    end_of(cluster.start_server("server-5")).exits(2).complains("a removed server's certificate");
}

#[test]
fn the_files_of_8e71031c_lose_their_token_and_their_copies_open_nothing_once_it_is_changed() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.write("archive.tar.gz", include_bytes!("8e71031c.tar.gz"));
    let mut tar = Command::new("tar");
    assert!(
        tar.args(["xzf", "archive.tar.gz"])
            .current_dir(test_dir.path(""))
            .status()
            .unwrap()
            .success()
    );
    // The certificates fix the addresses, so only the ports keep two runs of this test apart.
    let ports = format!(":{}", fastrand::u16(1000..3000));
    for name in ["cluster", "server-1", "server-2", "server-3", "server-4"] {
        let path = test_dir.path(&format!("c/{name}.toml"));
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(":747", &ports)).unwrap();
    }
    let cluster = Cluster { remote: Remote::open(&test_dir.path("c")).unwrap(), test_dir };
    let token = cluster.team_file().token;
    cluster.copy("c/server-4.toml", "own.toml");
    cluster.copy("c/server-4.toml", "copy.toml");
    let files = ["c/server-1.toml", "c/server-2.toml", "c/server-3.toml", "own.toml"];
    assert!(files.iter().all(|it| cluster.text_of(it).contains(&token)));
    let start = || {
        let fourth = cluster.test_dir.start("cluster server own.toml --dir c/server-4");
        (cluster.start_servers(1..=3), fourth)
    };
    let servers = start();
    for file in files {
        wait_for("its upgrade", || (!cluster.text_of(file).contains(&token)).then_some(()));
    }
    drop(servers);

    let (servers, fourth) = start();
    cluster.wait_until_up_to_date(4);
    cluster.assert_fetches(&cluster.runs());
    let remove = || Some(cluster.remove_server(4)).filter(|it| it.code != Some(3));
    wait_for("its removal", remove).exits(0).complains("change-token");
    end_of(fourth).exits(2).complains("has been removed");
    assert!(!cluster.text_of("c/server-4.removed").contains(&token));
    cluster.stored_list_with(1, "removed", 1);
    assert_eq!(wait_for("the runs", || cluster.runs_for(&token).ok()), 1);
    let proof = cluster.server_file("own.toml").as_caller().token;
    assert_eq!(cluster.runs_for(&proof), Err(Kind::Unavailable));

    cluster.test_dir.call("cluster change-token --dir c").exits(0);
    drop(servers);
    let (_servers, new) = (cluster.start_servers(1..=3), cluster.team_file().token);
    assert_eq!(wait_for("the runs", || cluster.runs_for(&new).ok()), 1);
    assert!(files[..3].iter().all(|it| !cluster.text_of(it).contains(&new)));
    let copied = cluster.server_file("copy.toml").as_caller().token;
    assert_eq!([&copied, &proof].map(|it| cluster.runs_for(it)), [Err(Kind::Unauthorized); 2]);
}
