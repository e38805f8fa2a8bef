//! `fabric-bench export`.

use std::fs::File;
use std::io::{self, BufWriter};
use std::num::NonZeroUsize;
use std::path::PathBuf;

use fabric_durable::Outputs;
use fabric_export::{Capture, Span, Timeline, find_nodes};
use fabric_measure::{Counters, Traffic};
use fabric_model::units::Duration;
use fabric_records::{Error, PortPriorityRow, Records as Tables, Run};
use fabric_study::usable_cores;
use fabric_validation::{Error::Records, Export};

use crate::exit::{Exit, Failure, Outcome, print_line};

#[derive(clap::Args)]
pub struct Args {
    /// A run folder, such as results/kestrel-1/hpcc/seed-1
    run: PathBuf,
    /// A table of docs/records.md, such as messages or pauses; counters, for each port's counters as
    /// ethtool and SONiC name them; hpcc-fct or hpcc-pfc, for the text
    /// that HPCC's simulator writes; nccl-tests, for the collectives in that layout; pcap, for a
    /// port's traffic; or perfetto, for a timeline
    table: String,
    /// For a condensed run, give only the rows that it has stored, and do not simulate it again
    #[arg(long)]
    stored: bool,
    #[command(flatten)]
    file: FileArgs,
}

#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "For pcap and perfetto")]
struct FileArgs {
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Leave out all before this simulated time, such as 2ms
    #[arg(long, value_name = "TIME")]
    from: Option<Duration>,
    /// Leave out all from this simulated time on
    #[arg(long, value_name = "TIME")]
    until: Option<Duration>,
    /// pcap: the port to capture, in both directions, such as leaf-4:1 or tor-a:Ethernet80; a host's needs no number
    #[arg(long, value_name = "NODE[:PORT]", conflicts_with = "nodes")]
    port: Option<String>,
    /// pcap: keep only this much of each frame; 64 keeps every header
    // Off by default, so that frames are whole. Use it for a long capture, since a busy 100 Gb/s
    // port makes 12 MB in a millisecond (docs/exports.md). The saving was not measured. The nearest
    // journal entry is journal/026-captures-by-replay.md.
    #[arg(long, value_name = "BYTES", requires = "port")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    snap: Option<u16>,
    /// pcap: the most threads for replaying the run (default: every core)
    #[arg(long, value_name = "N", requires = "port")]
    threads: Option<NonZeroUsize>,
    /// perfetto: show the pauses and queues of only these nodes, such as leaf-0-3,server-12
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    nodes: Vec<String>,
}

impl Args {
    pub fn threads(&self) -> Option<NonZeroUsize> {
        self.file.threads
    }
}

pub fn export(Args { run, table, stored, file }: &Args) -> Outcome {
    let run = crate::folders::one_run(run)?;
    let needs_slices = ["pcap", "perfetto", "hpcc-fct"].contains(&table.as_str());
    let source = if table == "nccl-tests" { "operations" } else { table };
    if !stored && (needs_slices || run.summary.lacks_rows_of(source)) && file.suit(table) {
        crate::remake::with_all_rows(&run, file.threads, |run| export_from(run, table, file))
    } else {
        export_from(&run, table, file)
    }
}

fn export_from(run: &Run, table: &str, file: &FileArgs) -> Outcome {
    match table {
        "pcap" => file.capture(run),
        "perfetto" => file.timeline(run),
        _ if *file != FileArgs::default() => {
            Err(Failure::bad_input("only pcap and perfetto take flags; tables are printed whole"))
        }
        "counters" => counters(run),
        "nccl-tests" => nccl_tests(run),
        table => print_table(run, table),
    }
}

impl FileArgs {
    /// Whether these are the flags that `table` needs. Wrong ones are refused without waiting for a run.
    fn suit(&self, table: &str) -> bool {
        match table {
            "pcap" | "perfetto" => {
                self.out.is_some()
                    && self.span().is_ok()
                    && self.port.is_some() == (table == "pcap")
            }
            _ => *self == Self::default(),
        }
    }

    fn capture(&self, run: &Run) -> Outcome {
        let missing = || Failure::bad_input("say which port to capture, as in --port leaf-0:1");
        let text = self.port.as_deref().ok_or_else(missing)?;
        let (name, port) =
            text.split_once(':').map_or((text, None), |(node, port)| (node, Some(port)));
        let [node] = find_nodes(run, name)?[..] else {
            return Err(Failure::bad_input(format!("`{name}` names several nodes; name one")));
        };
        let port = port.map(|it| fabric_export::find_port(run, node, it)).transpose()?;
        let snap_length = self.snap.unwrap_or(u16::MAX).into();
        let threads = usable_cores(self.threads);
        let capture = Capture { node, port, span: self.span()?, snap_length, threads };
        self.write_atomically(|out| capture.write(run, out))
    }

    fn timeline(&self, run: &Run) -> Outcome {
        if self.port.is_some() {
            return Err(Failure::bad_input("a timeline takes --nodes, not --port"));
        }
        let nodes = self.nodes.iter().map(|name| find_nodes(run, name));
        let nodes = nodes.collect::<Result<Vec<_>, _>>()?.concat();
        let timeline = Timeline { span: self.span()?, nodes };
        self.write_atomically(|out| timeline.write(run, out))
    }

    fn span(&self) -> Result<Span, Failure> {
        let from = self.from.map_or(0, Duration::as_nanos);
        let span = from..self.until.map_or(u64::MAX, Duration::as_nanos);
        if span.is_empty() {
            Err(Failure::bad_input("--until must come after --from"))
        } else {
            Ok(span)
        }
    }

    fn write_atomically(
        &self,
        write: impl FnOnce(BufWriter<&File>) -> Result<(), fabric_export::Error>,
    ) -> Outcome {
        let path = self.out.as_ref().ok_or_else(|| Failure::bad_input("name a file with --out"))?;
        let (outputs, name) = Outputs::beside(path, "export")?;
        outputs.write_with(name, |staged| {
            crate::signals::remove_on_signal(staged.staged_path());
            Ok::<_, Failure>(write(BufWriter::new(staged.file()))?)
        })?;
        Ok(Exit::Done)
    }
}

impl From<fabric_export::Error> for Failure {
    fn from(error: fabric_export::Error) -> Self {
        use fabric_export::Error::*;
        match error {
            Scenario(error) => error.into(),
            Refused(_) | Records(_) => Self::bad_input(error),
            Diverged(_) | Engine(_) | Output(_) => Self::incomplete(error),
        }
    }
}

fn print_table(run: &Run, table: &str) -> Outcome {
    let out = BufWriter::new(io::stdout().lock());
    let exported = match Export::named(table) {
        Some(text) => text.write(run, out),
        None => run.export_csv(table, out).map_err(Records),
    };
    match exported {
        Err(Records(Error::Export(error))) if error.kind() == io::ErrorKind::BrokenPipe => {}
        exported => exported?,
    }
    Ok(Exit::Done)
}

fn counters(run: &Run) -> Outcome {
    let engine = run.summary.basis();
    if !engine.is_packet() {
        return Err(Failure::bad_input(format!(
            "the {engine} engine does not count packets as switches and NICs do; run the \
             scenario.toml of {} with --engine packet",
            run.dir.display()
        )));
    }
    let records = Tables::read(run).map_err(Failure::bad_input)?;
    if run.predates_table::<PortPriorityRow>() {
        return Err(Failure::bad_input(format!(
            "{} has no port_priorities table, which earlier versions did not write; run its \
             scenario.toml again",
            run.dir.display()
        )));
    }
    let counters = Counters::of(&records).map_err(Failure::bad_input)?;
    match counters.write_csv(BufWriter::new(io::stdout().lock())) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
            Err(Failure::incomplete(format!("cannot write to standard output: {error}")))
        }
        _ if !counters.has_all_drops => Err(Failure::incomplete(format!(
            "the counters of drops are too low, because an earlier version condensed {} and kept no record \
             of where its later drops were; run its scenario.toml again",
            run.dir.display()
        ))),
        _ => Ok(Exit::Done),
    }
}

fn nccl_tests(run: &Run) -> Outcome {
    let fabric = fabric_measure::Setup::of(run).ok().map(|setup| setup.fabric);
    let measure = |all: Tables| Traffic::of(&run.summary, &all, fabric.as_ref());
    let traffic = Tables::read(run).and_then(measure).map_err(Failure::bad_input)?;
    let text = fabric_report::nccl_tests(&traffic, !run.summary.basis().is_packet());
    print_line(
        text.ok_or_else(|| {
            Failure::bad_input(format!("{} has no collectives", run.dir.display()))
        })?,
    )
}
