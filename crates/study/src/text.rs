//! Tables and phrases for a terminal.

use comfy_table::{CellAlignment, Table, presets};
use fabric_model::ecn::PortEcn;
use fabric_model::topology::Tier;
use fabric_model::units::{Bytes, Rate};
use fabric_model::{InForce, PortGroup};
use fabric_records::EcnThresholds;

/// It has no final newline.
pub(crate) fn text_table(
    header: Vec<String>,
    rows: impl IntoIterator<Item = Vec<String>>,
) -> String {
    // Values come from the user's files, and must not send commands to the terminal.
    let printable = |row: Vec<String>| row.into_iter().map(|it| it.replace(char::is_control, " "));
    let mut table = Table::new();
    table.load_style(presets::UTF8_BORDERS_ONLY).set_header(printable(header));
    table.add_rows(rows.into_iter().map(printable));
    table.column_iter_mut().for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table.to_string()
}

pub(crate) fn name_seeds(seeds: &std::ops::Range<u64>) -> String {
    match seeds.end - 1 {
        last if last == seeds.start => format!("seed {last}"),
        last => format!("seeds {} to {last}", seeds.start),
    }
}

/// The ECN `thresholds` in a run's summary, in the words that `describe` uses, if it has any.
pub(crate) fn describe_ecn(thresholds: &[EcnThresholds]) -> Option<String> {
    let in_units = |ecn: &EcnThresholds| {
        let rate = Rate::from_bps(ecn.rate_bps as f64);
        let tier = ecn.tier.map(|tier| match tier {
            fabric_records::Tier::Host => Tier::Host,
            fabric_records::Tier::Leaf => Tier::Leaf,
            fabric_records::Tier::Spine => Tier::Spine,
            fabric_records::Tier::Core => Tier::Core,
        });
        let (kmin, kmax) = (Bytes(ecn.kmin_bytes), Bytes(ecn.kmax_bytes));
        InForce {
            ports: PortGroup { rate, tier, switch: None },
            value: PortEcn { rate, kmin, kmax, pmax: ecn.pmax },
        }
    };
    (!thresholds.is_empty())
        .then(|| fabric_model::describe_ecn(&Vec::from_iter(thresholds.iter().map(in_units))))
}
