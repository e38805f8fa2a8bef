//! The connection matrices of htsim.

mod triggers;

use std::sync::Arc;

use fabric_model::ids::MessageId;
use fabric_model::units::{Bytes, Duration};
use fabric_model::workload::{DependencyList, Flow, Message};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::fields::{self, truncated};
use super::ranks::Ranks;
use super::{FlowCollector, FlowFile, start};
use crate::error::Error;
use crate::source::{MAX_TOKENS, Source};
use crate::token::Token;
use triggers::Triggers;

const HEADER: [&str; 4] = ["Nodes", "Connections", "Triggers", "Failures"];
const ATTRIBUTES: [&str; 7] =
    ["id", "size", "start", "trigger", "send_done_trigger", "recv_done_trigger", "prio"];

/// What `start` is counted in.
#[derive(Debug, Clone, Copy, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub(crate) enum StartUnit {
    Ps,
    Ns,
    Us,
}

/// A line that describes a flow.
struct Connection<'a> {
    line: Token<'a>,
    ends: (Token<'a>, Token<'a>),
    /// Whether it has the word `msg`. Its `id` is then that of a connection, which other lines share.
    is_message: bool,
    /// The values of [`ATTRIBUTES`].
    values: [Option<Token<'a>>; ATTRIBUTES.len()],
}

/// A file's lines, sorted by kind.
#[derive(Default)]
struct Matrix<'a> {
    header: Vec<Token<'a>>,
    connections: Vec<Connection<'a>>,
    triggers: Triggers<'a>,
}

pub(super) fn recognises(source: &Arc<Source>) -> bool {
    let first = lines(source).next().and_then(|line| line.words().next());
    first.is_some_and(|word| HEADER.contains(&word.text))
}

fn lines(source: &Arc<Source>) -> impl Iterator<Item = Token<'_>> {
    source.lines().filter(|line| !line.text.starts_with('#'))
}

pub(super) fn read(
    source: &Arc<Source>,
    file: &FlowFile,
    ranks: &Ranks,
    collector: &mut FlowCollector,
) -> Result<(), Error> {
    let mut matrix = Matrix::default();
    lines(source).try_for_each(|line| line.read(|_| matrix.add(line)))?;
    let nodes = matrix.check_header().map_err(|error| error.at(&source.last_line()))?;
    let Matrix { connections, mut triggers, .. } = matrix;

    // A flow without an id must not take one that a later line gives.
    for id in connections.iter().filter_map(|connection| connection.values[0]) {
        let after = MessageId(id.whole::<u64>("a flow's id")?.saturating_add(1));
        collector.next_id = collector.next_id.max(after);
    }
    for connection in &connections {
        let [.., trigger, send_done, recv_done, _] = connection.values;
        connection.line.read(|_| {
            let flow = connection.flow(file, (ranks, nodes), collector)?;
            if connection.is_message {
                collector.connected_pairs.insert((flow.src, flow.message.dst));
            }
            triggers.join(collector.flows.len(), [trigger, send_done, recv_done])?;
            collector.add(flow, connection.line.offset())
        })?;
    }
    if let Some(prio) = connections.iter().find_map(|connection| connection.values[6]) {
        let warning = "ignoring `prio`, which is not a PFC priority; `flows.priority` sets that";
        collector.warnings.push(format!("{}: {warning}", prio.location()));
    }
    triggers.add_steps(collector)
}

impl<'a> Matrix<'a> {
    fn add(&mut self, line: Token<'a>) -> Result<(), Error> {
        let words: Vec<_> = line.words().take(MAX_TOKENS).collect();
        let Some((first, rest)) = words.split_first() else { return Ok(()) };
        if let Some(ends) = first.split_once("->") {
            let mut rest = rest.to_vec();
            let mark = rest.iter().position(|word| word.text == "msg");
            if let Some(at) = mark {
                let has_number = rest.get(at + 1).is_some_and(|it| it.text.parse::<u64>().is_ok());
                rest.drain(at..=at + usize::from(has_number));
            }
            let values = fields::read(&rest, ATTRIBUTES)?;
            self.connections.push(Connection { line, ends, is_message: mark.is_some(), values });
        } else if first.text == "trigger" {
            self.triggers.declare(line, rest)?;
        } else if first.text == "failure" {
            let remedy = "remove the `failure` lines and the `Failures` count, and leave those \
                          links out of a topology file";
            return Err(Error::new("failures cannot be imported", remedy));
        } else if HEADER.contains(&first.text) {
            fields::read(&words, HEADER)?;
            self.header.extend(words);
            fields::read(&self.header, HEADER)?;
        } else {
            let remedy = "write a flow, as in `0->1 start 0 size 1000`; or, if the file was \
                          truncated, copy it again";
            return Err(Error::not_a(line.text, "a line of a connection matrix", remedy));
        }
        Ok(())
    }

    /// Checks the counts, and returns the number of nodes.
    fn check_header(&self) -> Result<u32, Error> {
        let [Some(nodes), connections @ Some(_), triggers, failures] =
            fields::read(&self.header, HEADER)?
        else {
            return Err(truncated("the header needs both `Nodes` and `Connections`"));
        };
        for (declared, found, what) in [
            (connections, self.connections.len(), "connections"),
            (triggers, self.triggers.count(), "triggers"),
            (failures, 0, "failures"),
        ] {
            let declared = declared.map_or(Ok(0), |count| count.whole::<usize>("a count"))?;
            if declared != found {
                return Err(Error::new(
                    format!("the file has {found} {what}, but its header says {declared}"),
                    "if it was truncated, copy it again; otherwise mend the count",
                ));
            }
        }
        nodes.whole("a number of nodes")
    }
}

impl Connection<'_> {
    fn flow(
        &self,
        file: &FlowFile,
        (ranks, nodes): (&Ranks, u32),
        collector: &mut FlowCollector,
    ) -> Result<Flow, Error> {
        let [id, size, start, trigger, ..] = self.values;
        let id = id.filter(|_| !self.is_message);
        let (_, src) = ranks.read(self.ends.0, nodes)?;
        let (_, dst) = ranks.read(self.ends.1, nodes)?;
        let size = size.ok_or_else(|| truncated("this flow has no `size`"))?;
        let bytes = Bytes(size.whole("a number of bytes")?);
        if bytes == Bytes(0) {
            let problem = "in htsim a flow with `size 0` never ends, but a run ends with its load";
            return Err(Error::new(problem, "give the number of bytes that it should send"));
        }
        let delay = match (start, trigger) {
            (Some(start), None) => start.read(|text| start_time(text, file.start_unit))?,
            (None, Some(_)) => Duration::ZERO,
            (None, None) => return Err(truncated("this flow has no `start` or `trigger`")),
            _ => return Err(Error::new("this flow has both `start` and `trigger`", "remove one")),
        };
        let message = Message {
            id: id.map_or(Ok(collector.next_id), |id| id.whole("a flow's id").map(MessageId))?,
            dst,
            bytes,
            priority: file.priority,
            tag: collector.tags.id(&file.tag),
        };
        Ok(Flow { src, message, delay, after: DependencyList::new() })
    }
}

fn start_time(text: &str, unit: Option<StartUnit>) -> Result<Duration, Error> {
    match unit {
        Some(StartUnit::Ps) => start(text, "ps"),
        Some(StartUnit::Ns) => start(text, "ns"),
        Some(StartUnit::Us) => start(text, "us"),
        None if text.parse() == Ok(0.0) => Ok(Duration::ZERO),
        None => Err(Error::new(
            "the unit of `start` is not known, since htsim's programs disagree on it",
            "add --set flows.start_unit=ps (as NDP reads it) or --set flows.start_unit=us (as \
             uet-htsim does), or put `start_unit` in the [[flows]] table",
        )),
    }
}
