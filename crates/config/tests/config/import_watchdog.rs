//! The watchdog that SONiC would start from `PFC_WD`.

use fabric_config::import::NoteKind;
use fabric_model::units::Duration;
use serde_json::{Value, json};

use crate::import::Imported;
use crate::import_sources::switch;

fn import(watched: &str, edit: impl Fn(&mut Value), global: Value) -> Imported {
    let mut db = switch("tor", "Mellanox-SN4700-O8C48");
    for port in Vec::from_iter(db["PORT"].as_object().unwrap().keys().cloned()) {
        db["PORT_QOS_MAP"][&port]["pfc_enable"] = json!("3,4");
        db["PORT_QOS_MAP"][&port]["pfcwd_sw_enable"] = json!(watched);
        db["PFC_WD"][&port] =
            json!({"action": "drop", "detection_time": "200", "restoration_time": "400"});
        edit(&mut db["PFC_WD"][&port]);
    }
    db["PFC_WD"]["GLOBAL"] = global;
    Imported::of(&[("config_db.json", &db.to_string())])
}

#[test]
fn a_row_that_sonic_discards_gives_no_watchdog() {
    for (field, value, is_on) in [
        ("detection_time", "5", false),
        ("detection_time", "100", true),
        ("detection_time", "5000", true),
        ("detection_time", "8000", false),
        ("restoration_time", "99", false),
        ("restoration_time", "60000", true),
        ("action", "Drop", false),
        ("restore_time", "400", false),
        ("pfc_stat_history", "enable", true),
    ] {
        let imported = import("3,4", |row| row[field] = json!(value), json!({}));
        assert_eq!(imported.fabric.settings.watchdog.is_on(), is_on, "{field} {value}");
        assert_eq!(imported.import.toml.contains("SONiC discards"), !is_on, "{field} {value}");
    }
}

#[test]
fn roce_has_a_watchdog_only_if_its_own_priority_is_watched() {
    for (watched, is_on, other) in [("4", false, 3), ("3", true, 4)] {
        let imported = import(watched, |_| {}, json!({}));
        assert_eq!(imported.fabric.settings.watchdog.is_on(), is_on);
        imported.notes(NoteKind::Check, &format!("pfcwd_sw_enable leaves out priority {other}"));
    }
}

#[test]
fn a_queue_without_a_restoration_time_is_restored_as_late_as_the_model_can() {
    let imported =
        import("3,4", |row| _ = row.as_object_mut().unwrap().remove("restoration_time"), json!({}));
    assert_eq!(imported.fabric.settings.watchdog.restoration(), Duration::from_millis(60_000));
    imported.notes(NoteKind::Check, "never restores a queue");
}

#[test]
fn the_fields_of_the_global_row_are_reported() {
    import("3,4", |_| {}, json!({"BIG_RED_SWITCH": "enable", "POLL_INTERVAL": "400"}))
        .notes(NoteKind::Check, "BIG_RED_SWITCH")
        .notes(NoteKind::LeftOut, "PFC_WD (POLL_INTERVAL)");
}
