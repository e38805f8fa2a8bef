//! Properties that every registered scheme must have, for any sequence of events.
//!
//! The other half of the conformance suite needs a whole fabric, so it is in the engine's tests.

use fabric_model::schemes::{AnyScheme, conformance};

#[test]
fn allowances_stay_in_range_and_ticks_move_on() {
    for scheme in AnyScheme::all() {
        assert_eq!(conformance::check_events(&scheme), Ok(()), "{}", scheme.name());
    }
}

#[test]
fn defaults_can_work_and_each_name_finds_its_own_scheme() {
    for scheme in AnyScheme::all() {
        assert!(scheme.validate().is_ok(), "{:?}", scheme.validate());
        assert_eq!(AnyScheme::named(scheme.name()), Some(scheme));
    }
}

#[test]
fn every_parameter_is_documented() {
    for scheme in AnyScheme::all() {
        let schema = scheme.schema();
        let parameters = schema.get("properties").and_then(|table| table.as_object());
        for (key, parameter) in parameters.into_iter().flatten() {
            assert!(parameter.get("description").is_some(), "{}.{key}", scheme.name());
        }
    }
}
