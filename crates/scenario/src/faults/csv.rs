//! The file of `--faults`.

use std::sync::Arc;

use fabric_model::fault::Fault;
use fabric_model::topology::Topology;
use serde::Deserialize;
use serde::de::value::StrDeserializer;

use super::{Kind, Listed};
use crate::csv_table::{CsvTable, Naming};
use crate::error::Error;
use crate::flows::{priority_of, start};
use crate::node_names;
use crate::source::Source;

const COLUMNS: [&str; 9] =
    ["at_ns", "kind", "a", "b", "for_ns", "rate", "ber", "a_port", "storm_priority"];
/// An empty `for_ns` means for ever, so a misspelt name of that column must not go unnoticed.
const REQUIRED: [&str; 4] = ["at_ns", "kind", "a", "for_ns"];

pub(super) fn read(
    source: &Arc<Source>,
    topology: &Topology,
    is_stored: bool,
    warnings: &mut Vec<String>,
) -> Result<Vec<Fault>, Error> {
    let table =
        CsvTable::open(source, COLUMNS, &REQUIRED, Naming::AnySpelling, is_stored, warnings)?;
    let mut faults = Vec::new();
    table.for_each_row(table.body.clone(), |fields, _| {
        let listed = listed(fields.map(Option::unwrap_or_default), &table, topology)?;
        faults.extend(listed.expand(topology)?);
        super::require_few(faults.len())
    })?;
    Ok(faults)
}

fn listed(
    fields: [&str; COLUMNS.len()],
    table: &CsvTable<'_, { COLUMNS.len() }>,
    topology: &Topology,
) -> Result<Listed, Error> {
    // No field can hold a separator, so quotes that follow a space can be dropped too.
    let [at, kind, a, b, lasts, rate, ber, a_port, priority] =
        fields.map(|it| it.trim_matches('"'));
    let time = |text| start(&table.number(text)?, "ns");
    let share = |text| {
        table
            .number(text)?
            .parse()
            .map_err(|_| Error::not_a(text, "a bit error rate", "write one such as 1e-9"))
    };
    let node = |text| node_names::read_field(text, "a node's id", topology);
    Ok(Listed {
        kind: Kind::deserialize(StrDeserializer::<Error>::new(&kind.to_lowercase()))?,
        a: match node_names::is_name_in(topology, a) {
            true => topology.find_named(a)?.into_iter().collect(),
            false => [node(a)?].into_iter().collect(),
        },
        b: (!b.is_empty()).then(|| node(b)).transpose()?,
        link: None,
        a_port: (!a_port.is_empty()).then(|| a_port.to_owned()),
        priority: (!priority.is_empty())
            .then(|| priority_of(table.whole(priority, "a priority")?))
            .transpose()?,
        rate: (!rate.is_empty()).then(|| rate.parse()).transpose()?,
        ber: (!ber.is_empty()).then(|| share(ber)).transpose()?,
        at: time(at)?,
        lasts: (!lasts.is_empty()).then(|| time(lasts)).transpose()?,
        times: 1,
        every: None,
    })
}
