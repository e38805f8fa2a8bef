//! A table of a tuned DCQCN's parameters under NVIDIA's names, for a terminal.

use fabric_config::nvidia::parameters;
use fabric_model::Fabric;
use fabric_model::schemes::AnyScheme;
use fabric_model::schemes::dcqcn::Dcqcn;

use crate::text_table;

/// What to set on NICs and switches, if the scheme is the one that NVIDIA's NICs run.
pub(super) fn settings(fabric: &Fabric) -> Option<String> {
    let AnyScheme::Dcqcn(dcqcn) = &fabric.scheme else { return None };
    let rows = parameters(dcqcn).into_iter().zip(parameters(&Dcqcn::default()));
    let rows = rows.map(|(tuned, usual)| {
        let value = match tuned.accepted() {
            whole if tuned.is_exact() => whole.to_string(),
            whole => format!("{whole} (from {:.2})", tuned.value),
        };
        vec![tuned.name.into(), value, usual.accepted().to_string(), tuned.unit.label().into()]
    });
    let header = ["parameter", "value", "NVIDIA's default", "unit"].map(str::to_owned);
    Some(format!(
        "{}\nmlxconfig spells these in capitals with the port, as in RPG_TIME_RESET_P1.\n\
         On the switches: {}.",
        text_table(header.into(), rows),
        fabric_model::describe_ecn(&fabric.ecn_in_force()),
    ))
}
