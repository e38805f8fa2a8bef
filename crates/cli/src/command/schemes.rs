//! `fabric-bench schemes`.

use std::collections::BTreeMap;

use fabric_model::schemes::AnyScheme;
use serde_json::json;

use crate::exit::{Outcome, print_line};

pub fn list(as_json: bool) -> Outcome {
    let schemes = AnyScheme::all();
    if !as_json {
        let line = |scheme: &AnyScheme| {
            let availability = scheme.hardware().availability.to_string();
            format!("{:14}{availability:18}{}", scheme.name(), scheme.summary())
        };
        return print_line(schemes.iter().map(line).collect::<Vec<_>>().join("\n"));
    }
    let object = |scheme: &AnyScheme| {
        let parameters = scheme.write_parameters(serde_json::value::Serializer);
        let parameters = parameters.expect("parameters are plain values");
        let tunable = BTreeMap::from_iter(scheme.tunable().iter().copied());
        json!({
            "name": scheme.name(),
            "summary": scheme.summary(),
            "caveat": scheme.caveat(),
            "hardware": scheme.hardware(),
            "parameters": parameters,
            "tunable": tunable,
        })
    };
    print_line(format_args!("{:#}", schemes.iter().map(object).collect::<serde_json::Value>()))
}
