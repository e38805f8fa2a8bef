//! Who is let in, and what they can reach.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use fabric_cluster::api::{
    FindRun, FindSweep, Follow, GetStatus, Heartbeat, JobSpec, Join, ListRuns, MAX_REQUEST_BYTES,
    MAX_TEXT_BYTES, OpenSweep, Submit, Sweep, WorkerStatus,
};
use fabric_cluster::{Client, ClusterFile, Hash, Kind, Remote, State};
use fabric_study::BUILD;

use super::{Cluster, THERE, own_addresses};
use crate::harness::{INCAST, TestDir, wait_for};

/// What comes back from sending `request` without TLS.
fn in_plain_text(address: &str, request: &[u8]) -> String {
    let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), Vec::new());
    _ = stream.write_all(request);
    _ = stream.read_to_end(&mut answer);
    String::from_utf8_lossy(&answer).into_owned()
}

fn wait_for_servers(test_dir: &TestDir, count: usize) -> Remote {
    let remote = Remote::open(&test_dir.path("c/cluster.toml")).unwrap();
    wait_for("the servers", || {
        (remote.call(&GetStatus {}).ok()?.servers.len() == count).then_some(())
    });
    remote
}

#[test]
fn a_cluster_that_was_set_up_lets_nobody_in_without_tls_and_its_token() {
    let (test_dir, hosts) = (TestDir::with_scenario(INCAST), own_addresses());
    for dir in ["c", "stranger"] {
        test_dir.call(&format!("cluster setup --servers {} --dir {dir}", hosts.join(","))).exits(0);
    }
    let _servers =
        [1, 2, 3].map(|n| test_dir.start(&format!("cluster server c/server-{n}.toml --dir c/{n}")));
    let remote = wait_for_servers(&test_dir, 3);
    let [ours, theirs] = ["c", "stranger"]
        .map(|dir| ClusterFile::read(&test_dir.path(dir).join("cluster.toml")).unwrap());
    let refusal = |file: ClusterFile| {
        let client = Client::new(&file).unwrap().with_retry_timeout(Duration::ZERO);
        remote.wait(client.call(&GetStatus {})).unwrap_err()
    };

    assert_eq!(
        refusal(ClusterFile { token: theirs.token.clone(), ..ours.clone() }).kind,
        Kind::Unauthorized
    );
    assert!(refusal(theirs).message.contains("certificate"));
    for port in [7470, 7471, 7472] {
        let request =
            format!("GET /version HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", ours.token);
        assert!(
            !in_plain_text(&format!("{}:{port}", hosts[0]), request.as_bytes()).contains("200 OK")
        );
    }
    // Users have the token, and must still not reach etcd. An answer of any kind would be a 404.
    for port in [7471, 7472] {
        let servers = vec![format!("https://{}:{port}", hosts[0])];
        assert_eq!(refusal(ClusterFile { servers, ..ours.clone() }).kind, Kind::Unavailable);
    }
}

#[test]
fn nothing_starts_without_tls_off_loopback() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    for (file, command) in
        [("cluster", "runs list --cluster"), ("server-1", "cluster server --dir d")]
    {
        let text =
            std::fs::read_to_string(cluster.test_dir.path(&format!("c/{file}.toml"))).unwrap();
        cluster.test_dir.write("open.toml", text.replace("http://127.", "http://10."));
        cluster.test_dir.call(&format!("{command} open.toml")).exits(2).complains("needs https");
    }
}

#[test]
fn hostile_requests_reach_no_file_and_other_builds_are_refused() {
    let cluster = Cluster::with_workers(1);
    cluster.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let (sweep, secret) = (cluster.sweep_of(1), cluster.test_dir.path("secret.csv"));
    cluster
        .test_dir
        .write("secret.csv", "id,src,dst,bytes,start_ns,priority,after,tag\n1,0,1,9,0,3,a\n");
    let job = JobSpec {
        label: "hpcc".into(),
        seed: 1,
        scenario: INCAST.into(),
        shared: None,
        inputs: BTreeMap::new(),
        varied: String::new(),
        job_options: Default::default(),
    };
    let submit = |build: &str, job| {
        cluster.remote.call(&Submit { build: build.into(), jobs: vec![job], scenarios: None })
    };
    let refusal = |job| submit(BUILD, job).err().unwrap().kind;

    let scenario = format!("{INCAST}[[flows]]\nfile = {secret:?}\n");
    let parts = vec![submit(BUILD, JobSpec { scenario, ..job.clone() }).unwrap()];
    let first = cluster.remote.call(&FindSweep { id: sweep.short() }).unwrap();
    let (another, request) = (Sweep { id: Hash::of(b"another"), ..first }, Default::default());
    cluster
        .remote
        .call(&OpenSweep { build: BUILD.into(), sweep: another, parts, request })
        .unwrap();
    let failed = cluster.run_where("the job to fail", |run| run.state == State::Failed);
    assert!(failed.reason.unwrap().contains("not one of the attached files"));

    let inputs = [("../escape".to_owned(), Hash::of(b""))].into();
    assert_eq!(refusal(JobSpec { inputs, ..job.clone() }), Kind::Invalid);
    assert_eq!(refusal(JobSpec { label: "/tmp".into(), ..job.clone() }), Kind::Invalid);
    assert_eq!(
        refusal(JobSpec { scenario: "#".repeat(MAX_TEXT_BYTES + 1), ..job.clone() }),
        Kind::TooLarge
    );
    let varied = "x".repeat(3 << 20);
    assert_eq!(refusal(JobSpec { varied, ..job.clone() }), Kind::TooLarge);
    assert_eq!(cluster.remote.call(&Follow { sweep, since: i64::MAX }).unwrap().changed.len(), 1);
    assert_eq!(submit("another", job).err().unwrap().kind, Kind::OtherBuild);
    assert_eq!(cluster.join("another").unwrap_err().kind, Kind::OtherBuild);

    let file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    let status_of = |line: &str, body: &str| {
        let head =
            format!("Authorization: Bearer {}\r\nContent-Type: application/json", file.token);
        let request =
            format!("{line} HTTP/1.0\r\n{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        in_plain_text(&file.servers[0]["http://".len()..], request.as_bytes())[9..12].to_owned()
    };
    assert_eq!(status_of("GET /api/files/..%2F..%2F..%2Fserver-1.toml", ""), "400");
    assert_eq!(status_of(&format!("PUT /api/files/{}", Hash::of(b"promised")), "sent"), "424");
    assert_eq!(status_of("POST /api/runs/list", &" ".repeat(MAX_REQUEST_BYTES + 1)), "413");
}

#[test]
fn what_etcd_could_not_hold_is_refused_for_good_and_not_put_off() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let (remote, long) = (&cluster.remote, "x".repeat(3 << 20));
    let join = |status| remote.call(&Join { build: BUILD.into(), status });
    let (worker, trouble) = (join(WorkerStatus::default()).unwrap(), Some(long.clone()));
    let list = |query| remote.call(&query).err();
    for refusal in [
        join(WorkerStatus { name: long.clone(), ..WorkerStatus::default() }).err(),
        join(WorkerStatus { threads: usize::MAX, ..WorkerStatus::default() }).err(),
        remote
            .call(&Heartbeat {
                so_far: Vec::new(),
                worker,
                attempts: Vec::new(),
                next_claim: 0,
                lenders: Vec::new(),
                pace: Default::default(),
                trouble,
            })
            .err(),
        remote.call(&FindRun { key: long.clone() }).err(),
        remote.call(&FindSweep { id: long.clone() }).err(),
        list(ListRuns { after: Some(long.clone()), ..ListRuns::default() }),
        list(ListRuns { search: long.clone(), ..ListRuns::default() }),
    ] {
        assert_eq!(refusal.map(|it| it.kind), Some(Kind::TooLarge));
    }
}

#[test]
fn servers_can_use_an_etcd_that_the_team_already_has() {
    struct Etcd(std::process::Child);
    impl Drop for Etcd {
        fn drop(&mut self) {
            _ = self.0.kill();
            _ = self.0.wait();
        }
    }
    let (test_dir, [first, second, third]) = (TestDir::with_scenario(INCAST), own_addresses());
    let (url, mut etcd) = (format!("http://{third}:7471"), Command::new("etcd"));
    etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
    etcd.args(["--listen-peer-urls", &format!("http://{third}:7472")])
        .current_dir(test_dir.path(""));
    let _etcd = Etcd(etcd.stderr(Stdio::null()).spawn().expect("the test needs etcd-server"));
    // Nothing listens at the first endpoint.
    let flags = format!("--etcd http://{third}:7473,{url} --as-separate-machines");
    test_dir.call(&format!("cluster setup --servers {first},{second} --dir c {flags}")).exits(0);
    let _servers =
        [1, 2].map(|n| test_dir.start(&format!("cluster server c/server-{n}.toml --dir c/{n}")));
    let _worker = test_dir.start(&format!("cluster worker --threads 2 --scratch c {THERE}"));
    wait_for_servers(&test_dir, 2);

    test_dir.call(&format!("run scenario.toml --out o {THERE}")).exits(0);
    assert_eq!(test_dir.run_folder("o", "hpcc", 1).summary()["copies"], 2);
}
