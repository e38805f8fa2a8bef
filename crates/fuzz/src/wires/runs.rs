//! Whole measuring runs, with a forger on every link between their parts.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::Duration;

use fabric_engine::{
    Error, Mesh, PeerConnection, Placement, run_subprocesses_as_threads, serve_as_follower,
};
use fabric_model::Experiment;
use fabric_records::Summary;

use super::forger::{Forger, forgers};
use super::stage;
use crate::Target;

pub const PROCESSES: Target =
    Target { name: "processes", run: processes, seeds: stage::seeds, words: Vec::new };
pub const SPLIT: Target =
    Target { name: "split", run: split, seeds: stage::seeds, words: Vec::new };

const STOPS: usize = 12;
/// Stands for the launcher's 30 s, after which it ends processes that wait for each other.
const PATIENCE: Duration = Duration::from_secs(3);

fn processes(input: &[u8]) {
    let (choice, forgers) = forgers(input, 26);
    let (experiment, mut forgers) = (stage::experiment(choice), forgers.into_iter());
    // With one for each node, there is every kind of neighbour.
    let parts = if choice % 3 == 0 { 8 } else { 3 };
    thread::scope(|scope| {
        let pipe = || {
            let (reader, writer) = UnixStream::pair().unwrap();
            reader.set_read_timeout(Some(PATIENCE)).unwrap();
            let forger = forgers.next().unwrap_or_default();
            if forger.is_honest() {
                return (reader, writer);
            }
            let (mut middle, start) = UnixStream::pair().unwrap();
            scope.spawn(move || io::copy(&mut middle, &mut Forging::new(forger, writer, 0)));
            (reader, start)
        };
        _ = stage::perform(experiment, STOPS, |folder, control| {
            run_subprocesses_as_threads(experiment, parts, folder, control, pipe)
        });
    });
}

/// The leader's first message is the fabric and the state of the follower's nodes, which are trusted.
fn split(input: &[u8]) {
    let (choice, forgers) = forgers(input, 6);
    let is_honest = forgers.iter().all(Forger::is_honest);
    let outcome = run_split(stage::experiment(choice), forgers, 1);
    assert!(outcome.is_ok() || !is_honest, "{outcome:?}");
}

/// On three machines. The leader's first `spared` messages to each follower are not changed.
fn run_split(
    experiment: &Experiment,
    forgers: Vec<Forger>,
    spared: usize,
) -> Result<Summary, Error> {
    let mut forgers = forgers.into_iter();
    let mut links: [Vec<_>; 3] = Default::default();
    for (low, high) in [(0, 1), (0, 2), (1, 2)] {
        let mut way = |spared| {
            let (reader, writer) = io::pipe().unwrap();
            let forging = Forging::new(forgers.next().unwrap_or_default(), writer, spared);
            (Box::new(reader) as Box<dyn Read + Send>, Box::new(forging))
        };
        let (up, down) = (way(if low == 0 { spared } else { 0 }), way(0));
        links[low].push(PeerConnection {
            name: high.to_string(),
            incoming: down.0,
            outgoing: up.1,
        });
        links[high].push(PeerConnection {
            name: low.to_string(),
            incoming: up.0,
            outgoing: down.1,
        });
    }
    let mut meshes = links.into_iter().enumerate().map(|(part, it)| Mesh::new(part, it).unwrap());
    thread::scope(|scope| {
        let leader = Placement::Machines(meshes.next().unwrap());
        meshes.for_each(|mesh| _ = scope.spawn(move || serve_as_follower(&mesh)));
        stage::perform(experiment, STOPS, |folder, control| {
            fabric_engine::run(experiment, &leader, folder, control)
        })
    })
}

/// Forges the messages of a stream, each of which has a 32-bit length before it.
pub struct Forging<W> {
    forger: Forger,
    /// It changes the lengths too.
    pub vandal: Forger,
    to: W,
    spared: usize,
    unfinished: Vec<u8>,
}

impl<W> Forging<W> {
    pub fn new(forger: Forger, to: W, spared: usize) -> Self {
        Self { forger, vandal: Forger::default(), to, spared, unfinished: Vec::new() }
    }
}

impl<W: Write> Write for Forging<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.unfinished.extend(bytes);
        while let Some((length, rest)) = self.unfinished.split_first_chunk()
            && let Some(body) = rest.get(..u32::from_le_bytes(*length) as usize)
        {
            let whole = &self.unfinished[..length.len() + body.len()];
            // An empty message is a pulse. They come when they like, and making one drops a message,
            // which no stream does.
            let is_spared = body.is_empty() || self.spared > 0;
            self.spared = self.spared.saturating_sub(usize::from(!body.is_empty()));
            let forged = (!is_spared).then(|| self.forger.forge_framed(body));
            let forged = forged.as_deref().filter(|it| it.len() > length.len()).unwrap_or(whole);
            self.to.write_all(&self.vandal.forge(forged))?;
            self.unfinished.drain(..whole.len());
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.to.flush()
    }
}
