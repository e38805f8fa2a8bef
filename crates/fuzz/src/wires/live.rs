//! The real nodes of a live fabric, which take turns on one thread: the links between them, with a
//! forger on each, and the files that they start from.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use fabric_live::{Folder, Options, Plan, Process, Spread, gather, status};
use fabric_model::ids::NodeId;
use fabric_scenario::Request;

use super::forger::{Forger, forgers, seeds};
use super::runs::Forging;
use super::scratch;
use crate::Target;

pub const LINKS: Target =
    Target { name: "live-links", run: links, seeds: || seeds(2), words: Vec::new };
pub const FILES: Target =
    Target { name: "live-files", run: files, seeds: || seeds(12), words: Vec::new };

const SCENARIO: &str = "
    schemes = ['hpcc']
    topology = { kind = 'star', hosts = 2, rate = '10Gbps', delay = '3us' }
    packet.payload = '1kB'
    reads = [{ clients = '0', servers = '1', bytes = '3kB' }]
";
const BUILD: &str = "0";
const BASE_PORT: u16 = 9000;
const SWITCH: u16 = 2;
const TURN: Duration = Duration::from_millis(100);
const KEPT: [&str; 10] = [
    "plan",
    "origin",
    "workloads",
    "nodes/0/diary",
    "nodes/1/diary",
    "nodes/2/diary",
    "nodes/2/marks",
    "nodes/0/pulse",
    "nodes/0/journal",
    "nodes/1/backup-0",
];

/// A loopback address that nobody else uses.
fn address() -> Ipv4Addr {
    static TAKEN: AtomicU8 = AtomicU8::new(1);
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    Ipv4Addr::new(127, 128 + high % 32 * 4 + TAKEN.fetch_add(1, Relaxed) % 4, middle, low)
}

fn make(dir: &Path, machines: &[Ipv4Addr], machine: usize) -> Plan {
    fs::write(dir.join("live.toml"), SCENARIO).unwrap();
    let (machines, base_port) =
        (machines.iter().map(Ipv4Addr::to_string).collect(), Some(BASE_PORT));
    let options = Options {
        request: Request { scenario: Some(dir.join("live.toml")), ..Request::default() },
        pace: Some("50us".parse().unwrap()),
        silence: Some(TURN * 8),
        token: Some("token".into()),
        build: BUILD,
        spread: Spread { machines, machine, base_port, places: Vec::new() },
        ..Options::default()
    };
    Plan::make(&Folder::at(dir).unwrap(), &options).unwrap()
}

/// A plan and the files that go with it, which take longer to make than to use.
struct Planned {
    plan: Plan,
    files: [(&'static str, Vec<u8>); 2],
}

impl Planned {
    fn new(machines: &[Ipv4Addr], machine: usize) -> Self {
        let dir = scratch();
        let plan = make(dir.path(), machines, machine);
        let files = ["origin", "workloads"].map(|it| (it, fs::read(dir.path().join(it)).unwrap()));
        Self { plan, files }
    }

    fn copy_to(&self, dir: &Path) -> Folder {
        self.files.iter().for_each(|(name, bytes)| fs::write(dir.join(name), bytes).unwrap());
        // The machines never meet to agree on an id, which is when they would learn that the fabric is new.
        fs::create_dir(dir.join("locks")).unwrap();
        (0..SWITCH)
            .for_each(|it| fs::write(dir.join(format!("locks/{it}.unstarted")), []).unwrap());
        Folder::at(dir).unwrap()
    }
}

/// The hosts' machine takes the forger's address for the switch's. The switch takes the hosts to have its own
/// address, so it starts no TLS, under which the forger could change only ciphertext.
fn links(input: &[u8]) {
    static SET: LazyLock<([Ipv4Addr; 2], TcpListener, [Planned; 2])> = LazyLock::new(|| {
        let [of_switch, of_hosts, of_forger] = [(); 3].map(|()| address());
        let listener = TcpListener::bind((of_forger, BASE_PORT + SWITCH)).unwrap();
        listener.set_nonblocking(true).unwrap();
        let plans = [Planned::new(&[of_switch; 2], 0), Planned::new(&[of_forger, of_hosts], 1)];
        ([of_switch, of_hosts], listener, plans)
    });
    let &([of_switch, of_hosts], ref listener, ref plans) = &*SET;
    let (dirs, mut forgers) = ([scratch(), scratch()], forgers(input, 10).1.into_iter());
    let [switch, hosts] = [0, 1].map(|it| (plans[it].copy_to(dirs[it].path()), &plans[it].plan));
    let mut nodes = vec![
        Process::open(&hosts.0, hosts.1, NodeId(0), BUILD).unwrap(),
        Process::open(&hosts.0, hosts.1, NodeId(1), BUILD).unwrap(),
        Process::open(&switch.0, switch.1, NodeId(2), BUILD).unwrap(),
    ];
    let (_client, mut ways) = (send(of_hosts), Vec::new());
    for _ in 0..48 {
        take_turns(&mut nodes);
        while let Ok((host, _)) = listener.accept() {
            let Ok(switch) = TcpStream::connect((of_switch, BASE_PORT + SWITCH)) else { continue };
            for (from, to) in [(&host, &switch), (&switch, &host)] {
                from.set_nonblocking(true).and(from.set_nodelay(true)).unwrap();
                let mut forging =
                    Forging::new(forgers.next().unwrap_or_default(), to.try_clone().unwrap(), 0);
                forging.vandal = forgers.next().unwrap_or_default();
                ways.push((from.try_clone().unwrap(), forging));
            }
        }
        let is_open =
            |copied: io::Result<_>| copied.is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock);
        ways.retain_mut(|(from, to)| is_open(io::copy(from, to)));
    }
    nodes.into_iter().for_each(|node| node.finish().unwrap());
    gather(&hosts.0, hosts.1).unwrap();
}

/// Has host 0 send a message of two fragments, for as long as the connection is kept.
fn send(machine: Ipv4Addr) -> TcpStream {
    let mut client = TcpStream::connect((machine, BASE_PORT + 3)).unwrap();
    client.write_all(&[&b"hello 1 token\nsend a 1 3 1100\n"[..], &[0x80; 1100]].concat()).unwrap();
    // The NIC reads it on another thread.
    client.read_exact(&mut [0]).unwrap();
    client
}

/// A node may end with an error, as one does that is told that its disk is old.
fn take_turns(nodes: &mut Vec<Process<'_>>) {
    // Replication runs on threads, which need a little real time.
    std::thread::sleep(Duration::from_micros(200));
    nodes.retain_mut(|node| node.take_turn_now(TURN, &mut [0; 1 << 14]).is_ok());
}

/// Lets the fabric in `dir` live a little, with those of its nodes that will start.
fn live(dir: &Path, client_at: Option<Ipv4Addr>) {
    let folder = Folder::at(dir).unwrap();
    let Ok(plan) = Plan::read(&folder, BUILD) else { return };
    let open = |id| Process::open(&folder, &plan, NodeId(id), BUILD).ok();
    let mut nodes: Vec<_> = (0..3).filter_map(open).collect();
    let _client = client_at.map(send);
    while client_at.is_some() && !dir.join("nodes/0/backup-1").exists() {
        take_turns(&mut nodes);
    }
    (0..if client_at.is_some() { 48 } else { 12 }).for_each(|_| take_turns(&mut nodes));
    nodes.into_iter().for_each(|node| _ = node.finish());
    status(&folder, &plan);
    _ = gather(&folder, &plan);
}

/// One forger damages each file. Another for each event log changes its pages and keeps their
/// checksums right.
fn files(input: &[u8]) {
    static INTACT: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(|| {
        let (dir, machine) = (scratch(), address());
        make(dir.path(), &[machine], 0);
        live(dir.path(), Some(machine));
        KEPT.map(|name| (name.into(), fs::read(dir.path().join(name)).unwrap())).into()
    });
    let (dir, (_, mut forgers)) = (scratch(), forgers(input, KEPT.len() + 3));
    let (damage, pages) = forgers.split_at_mut(KEPT.len());
    let mut pages = pages.iter_mut();
    for ((name, intact), damage) in INTACT.iter().zip(damage) {
        let is_event_log = name.ends_with("diary");
        let bytes = if is_event_log {
            forge_event_log(intact, pages.next().unwrap())
        } else {
            intact.clone()
        };
        fs::create_dir_all(dir.path().join(name).parent().unwrap()).unwrap();
        fs::write(dir.path().join(name), damage.forge(&bytes)).unwrap();
    }
    live(dir.path(), None);
}

fn forge_event_log(intact: &[u8], forger: &mut Forger) -> Vec<u8> {
    let checksum = |body: &[u8]| blake3::hash(body).as_bytes()[..8].to_vec();
    let (mut event_log, mut unread) = ([vec![0; 8], checksum(&[0; 8])].concat(), &intact[16..]);
    while let Some((length, rest)) = unread.split_first_chunk() {
        let body;
        (body, unread) = rest[8..].split_at(u32::from_le_bytes(*length) as usize);
        let body = forger.forge(body);
        event_log
            .extend([&(body.len() as u32).to_le_bytes()[..], &checksum(&body), &body].concat());
    }
    event_log
}
