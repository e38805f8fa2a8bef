//! The server under test, its etcd, and what is asked of every answer.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use base64::prelude::{BASE64_STANDARD, Engine};
use fabric_cluster::api::JobSpec;
use fabric_cluster::server::{Disk, Options, serve};
use fabric_cluster::setup::{Setup, TeamEtcd};
use fabric_cluster::{Hash, RunResult, ServerFile};
use fabric_engine::{Placement, RunControl};
use fabric_study::{JobFactory, MeasuredRun, PreparedRun};
use serde_json::{Value, json};

use crate::wires::{cluster_files, scratch, stage};

const DEADLINE: Duration = Duration::from_secs(15);
/// A claim that finds no run waits 5 s for one, which is not worth seeing every time.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(60);

pub static RIG: LazyLock<Mutex<TestServer>> = LazyLock::new(|| TestServer::start().into());

pub struct TestServer {
    address: SocketAddr,
    token: String,
    etcd: (SocketAddr, String),
    /// It ends etcd and removes the folder once this process has gone.
    _keeper: Child,
    pub job: Value,
    pub result: Value,
    pub bundle: Vec<u8>,
}

impl TestServer {
    fn start() -> Self {
        let dir = scratch().keep();
        let [address, client, peer] = [(); 3]
            .map(|()| TcpListener::bind("127.0.0.1:0").unwrap())
            .map(|it| it.local_addr().unwrap());
        let script = format!(
            "etcd --data-dir etcd --listen-client-urls http://{client} --advertise-client-urls \
             http://{client} --listen-peer-urls http://{peer} --auto-compaction-retention 10s \
             2>/dev/null & read _; kill -9 $!; rm -rf \"$PWD\""
        );
        let mut keeper = Command::new("sh");
        let keeper =
            keeper.args(["-c", &script]).current_dir(&dir).stdin(Stdio::piped()).spawn().unwrap();

        let job = JobFactory::default().job(&stage::scenario(&dir), "hpcc", 1);
        let control = RunControl { on_progress: &|_| {}, should_stop: &AtomicBool::new(false) };
        fs::create_dir(dir.join("results")).unwrap();
        let scenario = job.load().unwrap();
        let prepared = PreparedRun::new(&scenario, &job.label, job.seed).unwrap();
        let run = prepared.run(&dir.join("results/run"), &Placement::Threads(1), &control).unwrap();
        let measured = MeasuredRun::of(&run).unwrap();
        let files = fs::read_dir(dir.join("results/run")).unwrap().map(|it| it.unwrap());
        let files: Vec<_> =
            files.map(|it| (it.file_name(), fs::read(it.path()).unwrap())).collect();
        let files: Vec<_> =
            files.iter().map(|(name, it)| (name.to_str().unwrap(), &it[..])).collect();
        let bundle = cluster_files::pack(&files);
        let job = JobSpec {
            inputs: [("input".into(), Hash::of(b"input"))].into(),
            ..JobSpec::from(&job)
        };
        let result = json!(RunResult::new(Hash::of(&bundle), measured));

        let team_etcd = Some(TeamEtcd {
            endpoints: vec![format!("http://{client}")],
            authority: None,
            client: None,
        });
        let (hosts, port) = (vec!["127.0.0.1".into()], address.port());
        Setup { hosts, port, has_tls: false, copies: 2, as_separate_machines: false, team_etcd }
            .write(&dir)
            .unwrap();
        let (path, store) = (dir.join("server-1.toml"), dir.join("server"));
        let file = ServerFile::read(&path).unwrap();
        let prefix = json!(file)["etcd"]["prefix"].as_str().unwrap().to_owned();
        let token = file.cluster.token.clone();
        let folder = fabric_web::routes(fabric_web::Folder::open(&dir.join("results")).unwrap());
        let pages = fabric_web::routes(fabric_web::Cluster::new(&file.cluster).unwrap())
            .nest("/folder", folder);
        thread::spawn(move || {
            let pages = &|_| pages.clone();
            serve(Options { file, path: &path, dir: &store, disk: Disk::Trusted, pages }).unwrap()
        });

        let rig = Self {
            address,
            token,
            etcd: (client, prefix),
            _keeper: keeper,
            job: json!(job),
            result,
            bundle,
        };
        let began = Instant::now();
        while !rig.is_healthy() {
            assert!(began.elapsed() < 8 * DEADLINE, "no server; is etcd installed?");
            thread::sleep(Duration::from_millis(50));
        }
        rig
    }

    /// The answer's body. It must come in time, and must not say that the server broke.
    pub fn ask(&self, method: &str, path: &str, body: Vec<u8>) -> Vec<u8> {
        let is_claim = path.contains("claim");
        let patience = if is_claim { CLAIM_TIMEOUT } else { DEADLINE };
        let (status, answer) = match self.exchange(self.address, (method, path, &body), patience) {
            Ok(answer) => answer,
            // It may hang up on a request that is too large, but it may not fall silent.
            Err(error) if is_claim || error.kind() != io::ErrorKind::WouldBlock => {
                return Vec::new();
            }
            Err(_) => panic!("{path:.99} had no answer in time"),
        };
        let said = String::from_utf8_lossy(&answer);
        // Off by default, because it prints for every request. Set it to see the answers to one
        // saved input. No gain was measured. The nearest journal entry is
        // journal/042-fuzzing-the-wires.md.
        if std::env::var_os("FUZZ_VERBOSE").is_some() {
            eprintln!("{status} {path:.60} {said:.99}");
        }
        // A client takes "unavailable" for a reason to ask again, for ever.
        let is_too_much_for_etcd =
            ["too large", "larger than max", "too many op"].iter().any(|it| said.contains(it));
        assert!(
            status != 500 && !(status == 503 && is_too_much_for_etcd),
            "{path:.99}: {status} {said:.300}"
        );
        answer
    }

    /// Checks that the server is still well, and empties its ledger for the next session. Its store
    /// keeps whatever the session has not deleted.
    pub fn wipe(&self) {
        let (etcd, prefix) = &self.etcd;
        let delete = |(from, to): (&str, &str)| {
            let [key, end] =
                [from, to].map(|it| BASE64_STANDARD.encode(format!("{prefix}v2/0/{it}")));
            json!({"request_delete_range": {"key": key, "range_end": end}})
        };
        let all_but_servers = [("a", "live/s"), ("live/t", "z")].map(delete);
        let began = Instant::now();
        while !self.is_healthy() {
            assert!(began.elapsed() < DEADLINE, "the server is unwell");
        }
        let body = json!({"success": all_but_servers}).to_string();
        self.exchange(*etcd, ("POST", "/v3/kv/txn", body.as_bytes()), DEADLINE).unwrap();
    }

    fn is_healthy(&self) -> bool {
        self.exchange(self.address, ("GET", "/api/health", b""), DEADLINE)
            .is_ok_and(|it| it.0 == 200)
    }

    /// HTTP by hand, since a library would refuse to send the worst requests.
    fn exchange(
        &self,
        to: SocketAddr,
        (method, path, body): (&str, &str, &[u8]),
        patience: Duration,
    ) -> io::Result<(u16, Vec<u8>)> {
        let mut socket = TcpStream::connect(to)?;
        socket.set_read_timeout(Some(patience)).and(socket.set_write_timeout(Some(DEADLINE)))?;
        let token = if to == self.address {
            format!("authorization: Bearer {}\r\n", self.token)
        } else {
            String::new()
        };
        let head = format!(
            "{method} {path} HTTP/1.0\r\n{token}content-type: application/json\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        socket.write_all(&[head.as_bytes(), body].concat())?;
        let mut answer = Vec::new();
        socket.read_to_end(&mut answer)?;
        let status = answer.get(9..12).and_then(|it| str::from_utf8(it).ok()?.parse().ok());
        let start = answer.windows(4).position(|it| it == b"\r\n\r\n");
        let (status, start) = status.zip(start).ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok((status, answer.split_off(start + 4)))
    }
}
