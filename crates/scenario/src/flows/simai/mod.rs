//! SimAI's workload files, which AICB writes. One describes an iteration of a training job.
//!
//! `syntax` reads the text, `groups` lays out the ranks, and `stage` builds the programs.

mod groups;
mod stage;
mod syntax;

use std::collections::BTreeSet;
use std::sync::Arc;

use fabric_model::units::Bytes;
use fabric_model::workload::job::Programs;

use super::jobs::{ImportedJob, JobReader, MAX_OPS, too_many_ops};
use crate::error::Error;
use crate::source::Source;
use groups::{Layout, UsedGroups};
use stage::{Chunk, StageBuilder, Workload};
pub(super) use syntax::recognises;
use syntax::{Header, Record};

const MAX_RECORDS: usize = 1 << 20;

/// AICB writes the records of each micro-batch in turn. Records whose names begin like these come
/// before or after them, and happen once in an iteration.
const ONCE_BEFORE: [&str; 5] = ["norm", "grad_", "layernorm", "embedding_grads", "moe_grad_norm"];
const ONCE_AFTER: [&str; 3] = ["embedding_norm", "cross_entropy", "optimizer"];

pub(super) fn read(source: &Arc<Source>, mut reader: JobReader) -> Result<ImportedJob, Error> {
    let (header, records) = syntax::read(source)?;
    let at_header = |error: Error| error.at(&header.line.location());
    let layout = layout(&header, &mut reader).map_err(at_header)?;
    check_size(&header, &records, layout).map_err(at_header)?;
    let chunks = chunks(&header, &records, layout).map_err(at_header)?;
    warn_of_single_ranks(&records, layout, reader.warnings);

    let workload = Workload { header: &header, records: &records, layout, chunks: &chunks };
    let mut groups = UsedGroups::default();
    let stages = (0..layout.stages).map(|stage| StageBuilder::build(&workload, &mut groups, stage));
    let (programs, origins): (Vec<_>, Vec<_>) = stages.collect::<Result<_, _>>()?;
    let (ranks, communicators) = groups.assign(layout);
    let programs = Programs { programs, ranks, communicators, traffic: groups.names() };
    let offsets = Vec::from_iter(records.iter().map(|record| record.line.offset()));
    let source = source.clone();
    let locate = move |rank: u32, op: u32| {
        let stage = rank / (layout.tensor * layout.data);
        source.line_at(offsets[origins[stage as usize][op as usize]])
    };
    reader.into_job(programs, Box::new(locate)).map_err(at_header)
}

fn layout(header: &Header, reader: &mut JobReader) -> Result<Layout, Error> {
    let (mut stages, mut gpus) = (header.stages, header.gpus);
    let location = header.line.location();
    if reader.imitates_simai {
        let hosts = reader.hosts.len() as u32;
        if stages > 1 {
            let effect = "the profile \"simai\" has one stage, as SimAI's packet-level mode does";
            reader.warnings.push(format!("{location}: `pp` is ignored, because {effect}"));
        }
        if reader.file.ranks.is_none() && gpus.is_some_and(|gpus| gpus != hosts) {
            let effect = format!("the profile \"simai\" uses all {hosts} hosts, as SimAI does");
            reader.warnings.push(format!("{location}: `all_gpus` is ignored, because {effect}"));
        }
        (stages, gpus) = (1, None);
    }
    let ranks = reader.rank_count(gpus)?;
    let Header { tensor, expert, .. } = *header;
    let multiple = u128::from(tensor) * u128::from(stages) * u128::from(expert);
    if !u128::from(ranks).is_multiple_of(multiple) {
        let problem = format!(
            "{ranks} ranks cannot be divided into tensor groups of {tensor}, expert groups of \
             {expert} and {stages} pipeline stages"
        );
        let remedy = format!("set `flows.ranks` to a multiple of {multiple}, or change the header");
        return Err(Error::new(problem, remedy));
    }
    Ok(Layout { tensor, data: ranks / tensor / stages, expert, stages })
}

/// Refuses a workload that would take too long to build, before any of it is built.
fn check_size(header: &Header, records: &[Record], layout: Layout) -> Result<(), Error> {
    let recomputed = header.recomputations.iter().map(|layer| {
        header.checkpoints.range(..=layer).next_back().map_or(0, |checkpoint| layer - checkpoint)
    });
    let visits = records.len() + recomputed.sum::<usize>();
    if visits.saturating_mul(layout.stages as usize) > MAX_OPS {
        return Err(too_many_ops());
    }
    Ok(())
}

/// Divides the records of each micro-batch among the virtual stages. Every micro-batch passes
/// through one virtual stage before any enters the next.
fn chunks(header: &Header, records: &[Record], layout: Layout) -> Result<Vec<Chunk>, Error> {
    if layout.stages == 1 {
        return Ok(Vec::new());
    }
    if header.is_microbenchmark || !header.recomputations.is_empty() {
        let problem = "a pipeline cannot be combined with MICRO or with `checkpoint_initiates`";
        return Err(Error::new(problem, "write `pp: 1`, or remove the other"));
    }
    if header.pipeline_bytes == Bytes(0) {
        let problem = format!("there are {} pipeline stages, but no `pp_comm`", layout.stages);
        return Err(Error::new(problem, "add `pp_comm: BYTES`, which one stage sends to the next"));
    }
    let is_among = |names: &[&str], it: &Record| names.iter().any(|name| it.name.starts_with(name));
    let first = records.iter().take_while(|it| is_among(&ONCE_BEFORE, it)).count();
    let repeated = &records[first..];
    // Depending on its options, AICB writes `embedding_norm` once, or at the end of every micro-batch.
    let last = repeated.iter().rev().take_while(|it| is_among(&ONCE_AFTER, it)).count();
    let (layers, closing) = repeated.split_at(repeated.len() - last);
    let names = BTreeSet::from_iter(layers.iter().map(|it| &it.name));
    let is_in_every_batch = |it: &&Record| names.contains(&it.name);
    let count = layers.len() + closing.iter().take_while(is_in_every_batch).count();
    let micro_batches = header.micro_batches as usize;
    let period = count / micro_batches;
    let repeats = || (period..count).all(|at| repeated[at].name == repeated[at - period].name);
    if period == 0 || !count.is_multiple_of(micro_batches) || !repeats() {
        let problem = format!(
            "the {count} records of the layers are not {micro_batches} micro-batches with the same \
             names, so they cannot be pipelined"
        );
        return Err(Error::new(problem, "correct `ga`, or write `pp: 1`"));
    }
    let virtual_stages = period.min(header.virtual_stages as usize);
    let mut chunks = Vec::new();
    for virtual_stage in 0..virtual_stages {
        let [from, to] = [virtual_stage, virtual_stage + 1].map(|it| it * period / virtual_stages);
        for start in (first..first + count).step_by(period) {
            let records = start + from..start + to;
            chunks.push(Chunk { records, virtual_stage: virtual_stage as u32 });
        }
    }
    Ok(chunks)
}

fn warn_of_single_ranks(records: &[Record], layout: Layout, warnings: &mut Vec<String>) {
    let mut idle = records.iter().flat_map(|record| {
        let phases = [record.forward, record.input_gradient, record.weight_gradient];
        let groups = phases.into_iter().filter_map(|phase| Some(phase.collective?.1));
        groups.filter(|&group| layout.size_and_stride(group).0 == 1).map(move |it| (record, it))
    });
    if let Some((record, group)) = idle.next() {
        warnings.push(format!(
            "{}: this collective sends nothing, because its {} group has one rank; the file has {} \
             such collectives",
            record.line.location(),
            group.name(),
            1 + idle.count()
        ));
    }
}
