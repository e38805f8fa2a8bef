//! The flow files of HPCC's ns-3, and conweave-ns3's, which have no port.

use std::sync::Arc;

use fabric_model::ids::NodeId;
use fabric_model::units::Bytes;
use fabric_model::workload::{Flow, Message};

use super::{FlowCollector, FlowFile, priority, start};
use crate::error::Error;
use crate::source::{MAX_TOKENS, Source};
use crate::token::{Token, warning_of_uncounted};

const RECORD: &str = "<src> <dst> <priority> <port> <bytes> <start in seconds>";

/// Whatever follows the declared count of records is left out, as it is by ns-3. A file that `has_run`
/// already is read as it was then, even if it is ns3-rdma's.
pub(super) fn read(
    source: &Arc<Source>,
    file: &FlowFile,
    has_run: bool,
    collector: &mut FlowCollector,
) -> Result<(), Error> {
    let mut lines = source.lines();
    let remedy = "start with the number of flows, a CSV header, `Nodes`, `num_ranks` or a SimAI \
                  policy such as `HYBRID_TRANSFORMER`";
    let empty = || Error::new("the file is empty", remedy).at(&source.last_line());
    let header = lines.next().ok_or_else(empty)?;
    let declared: usize = header
        .read(|text| text.parse().map_err(|_| Error::not_a(text, "a number of flows", remedy)))?;
    check_not_ns3_rdma(source.lines().skip(1).take(declared), has_run, collector.warnings)?;

    let (mut found, mut usual_length, mut fields) = (0, None, Vec::new());
    for line in lines.by_ref().take(declared) {
        fields.clear();
        fields.extend(line.words().take(MAX_TOKENS));
        // A record cut off after its fifth field must not pass for one of conweave's.
        let usual_length = *usual_length.get_or_insert(fields.len().clamp(5, 6));
        line.read(|_| {
            let flow = record(&fields, usual_length, file, collector)?;
            collector.add(flow, line.offset())
        })?;
        found += 1;
    }
    if found == declared {
        let is_record = |line: &Token| {
            numbers(*line).is_some_and(|it| it.len() == usual_length.unwrap_or(it.len().max(5)))
        };
        collector.warnings.extend(warning_of_uncounted(lines.filter(is_record), "flow"));
        return Ok(());
    }

    // HPCC's generator writes the true count over an estimate, whose last digit can remain.
    let problem = format!("the file ends after {found} of its {declared} flows");
    if found > 0 && declared / 10 == found && source.text().ends_with('\n') {
        let guess = "taking the count's last digit for a stray one";
        collector.warnings.push(format!("{}: {problem}; {guess}", header.location()));
        return Ok(());
    }
    let remedy = "if it was truncated, copy it again; otherwise mend the count on its first line";
    Err(Error::new(problem, remedy).at(&source.last_line()))
}

/// Returns the fields of a line, if it has nothing but numbers.
fn numbers(line: Token) -> Option<Vec<f64>> {
    line.words().take(MAX_TOKENS).map(|word| word.text.parse().ok()).collect()
}

/// ns3-rdma, from which HPCC's simulator descends, also has six fields, but its last three are packets,
/// a start and a stop. Its flows cannot be run, because the file lacks the size of a packet.
///
/// A start comes before its stop, whereas a flow of HPCC's rarely has fewer bytes than it has seconds to
/// wait. That alone gets a warning. A field that cannot be a port or a number of bytes settles it.
fn check_not_ns3_rdma<'a>(
    records: impl Iterator<Item = Token<'a>>,
    has_run: bool,
    warnings: &mut Vec<String>,
) -> Result<(), Error> {
    let (mut first, mut is_certain) = (None, false);
    for line in records {
        match numbers(line).as_deref() {
            Some(&[_, _, _, packets, start, stop]) if start < stop => {
                let has_point = line.words().nth(4).is_some_and(|it| it.text.contains('.'));
                is_certain |= packets > u16::MAX.into() || has_point;
                first = first.or(Some(line));
            }
            _ => return Ok(()),
        }
    }
    let Some(first) = first else { return Ok(()) };
    let form = "ns3-rdma's <src> <dst> <priority> <packets> <start> <stop>";
    if is_certain && !has_run {
        let remedy = format!(
            "write {RECORD}, where the bytes are the packets times ns3-rdma's PACKET_PAYLOAD_SIZE"
        );
        return Err(Error::new(format!("these records are {form}"), remedy).at(&first.location()));
    }
    let place = first.location();
    warnings.push(format!("{place}: these records may be {form}, but are read as {RECORD}"));
    Ok(())
}

fn record(
    fields: &[Token],
    usual_length: usize,
    file: &FlowFile,
    collector: &mut FlowCollector,
) -> Result<Flow, Error> {
    let (src, dst, class, bytes, seconds) = match *fields {
        [src, dst, class, port, bytes, seconds] if usual_length == 6 => {
            port.whole::<u32>("a port")?;
            (src, dst, class, bytes, seconds)
        }
        [src, dst, class, bytes, seconds] if usual_length == 5 => (src, dst, class, bytes, seconds),
        _ => {
            let problem = format!("this record has {} fields, not {usual_length}", fields.len());
            let remedy = format!("write {RECORD}, or leave the port out of every record");
            return Err(Error::new(problem, remedy));
        }
    };
    let src = NodeId(src.whole("a host's id")?);
    let message = Message {
        id: collector.next_id,
        dst: NodeId(dst.whole("a host's id")?),
        bytes: Bytes(bytes.whole("a number of bytes")?),
        priority: class.read(priority)?,
        tag: collector.tags.id(&file.tag),
    };
    let delay = seconds.read(|text| start(text, "s"))?;
    Ok(Flow { src, message, delay, after: Default::default() })
}
