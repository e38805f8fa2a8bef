//! An export has only what each chip's driver, and NCCL, take.

use fabric_config::export::{Export, Fate, Format, omissions};
use serde_json::Value;

use crate::import::Imported;
use crate::load;

fn export(sets: &[&str]) -> Export {
    let scenario = |overrides: &Vec<(String, String)>| {
        let more = overrides.iter().map(|(key, value)| format!("{key}={value}"));
        let all = Vec::from_iter(sets.iter().map(|&set| set.to_owned()).chain(more));
        Ok::<_, fabric_scenario::Error>(Box::new(load("starter", "dcqcn", &all)))
    };
    Export::new("dcqcn", scenario).unwrap()
}

fn text(export: &Export, path: &str) -> String {
    let file = export.files(&Format::ALL).into_iter().find(|it| it.path.ends_with(path));
    String::from_utf8(file.unwrap().contents).unwrap()
}

fn patch(export: &Export) -> Value {
    serde_json::from_str(&text(export, "leaf-0/config_db.json")).unwrap()
}

fn rows<'a>(patch: &'a Value, table: &str) -> impl Iterator<Item = &'a Value> {
    patch[table].as_object().unwrap().values()
}

#[test]
fn a_tomahawk_gets_one_of_its_marking_probabilities_and_an_alpha_of_at_most_eight() {
    for (chip, percent, exponent) in [("tomahawk-3", "25", "3"), ("spectrum-3", "20", "4")] {
        let preset = format!("switch.preset={chip}");
        let patch = patch(&export(&[&preset, "switch.ecn.pmax=0.2", "switch.lossy_alpha=16"]));
        assert!(rows(&patch, "WRED_PROFILE").all(|it| it["green_drop_probability"] == percent));
        assert_eq!(patch["BUFFER_PROFILE"]["egress_lossy_profile"]["dynamic_th"], exponent);
    }
    let almost_all = r#"{"WRED_PROFILE": {"roce": {"green_drop_probability": "99"}}}"#;
    assert_eq!(Imported::rack_with("e", almost_all).fabric.ecn.by_rate()[0].pmax, 0.75);
}

#[test]
fn a_spectrums_patch_has_only_profiles_that_its_driver_takes_and_all_that_its_ports_name() {
    let limited = ["priorities.lossless=[]", "switch.queue_limit=1MB"];
    for sets in [&[][..], &["switch.xoff=200kB"], &limited] {
        let export = export(&[&["switch.preset=spectrum-4"], sets].concat());
        let patch = patch(&export);
        for profile in rows(&patch, "BUFFER_PROFILE") {
            let pool = &patch["BUFFER_POOL"][profile["pool"].as_str().unwrap()];
            assert_eq!(profile.get("static_th").is_some(), pool["mode"] == "static", "{profile}");
            assert!(profile.get("xon_offset").is_none(), "{profile}");
        }
        for side in ["INGRESS", "EGRESS"] {
            for port in rows(&patch, &format!("BUFFER_PORT_{side}_PROFILE_LIST")) {
                let mut names = port["profile_list"].as_str().unwrap().split(',');
                assert!(names.all(|name| patch["BUFFER_PROFILE"].get(name).is_some()), "{port}");
            }
        }
        let offset =
            export.accounts().into_iter().find(|it| it.key == "switch.xon_offset").unwrap();
        let is_reported = offset.gaps.iter().any(|gap| gap.formats == [Format::Sonic]);
        assert!(is_reported || offset.fate == Fate::Unused);
    }
}

#[test]
fn nvues_xon_threshold_is_the_gap_below_xoff() {
    for set in ["switch.xoff=192000B", "switch.headroom=192000B"] {
        let export = export(&["switch.preset=spectrum-4", "switch.xon_offset=9600B", set]);
        assert!(text(&export, "leaf-0.sh").contains("xon-threshold 9600\n"), "{set}");
    }
}

#[test]
fn a_list_of_protocols_is_quoted_only_for_a_shell() {
    let export = export(&["nccl.proto='simple;allreduce:ll'"]);
    assert!(text(&export, "nccl.env").contains("NCCL_PROTO=\"simple;allreduce:ll\"\n"));
    assert!(text(&export, "nccl.conf").contains("NCCL_PROTO=simple;allreduce:ll\n"));
}

#[test]
fn a_tiers_table_is_omitted_only_where_its_chip_needs_it_rounded() {
    let scenario = load("starter", "dcqcn", &["switch.spine.preset=tomahawk-4"]);
    let omitted = omissions(&scenario.build("dcqcn", 1).unwrap(), "dcqcn");
    let of_spines =
        |it: &&fabric_config::export::Omission| it.settings[0].starts_with("switch.spine");
    let omitted = Vec::from_iter(omitted.iter().filter(of_spines));
    assert!(omitted.iter().all(|it| it.reason.starts_with("An export makes it")), "{omitted:?}");
    assert!(omitted.iter().any(|it| it.settings[0].starts_with("switch.spine.reserve")));
}

#[test]
fn an_xon_offset_that_nvue_cuts_is_reported() {
    for (offset, is_cut) in [("switch.xon_offset=9600B", false), ("switch.xon_offset=57600B", true)]
    {
        let export = export(&["switch.preset=spectrum-4", "switch.headroom=192000B", offset]);
        let account =
            export.accounts().into_iter().find(|it| it.key == "switch.xon_offset").unwrap();
        assert_eq!(account.gaps.iter().any(|gap| gap.formats == [Format::Nvue]), is_cut);
        assert_eq!(account.fate == Fate::Written(&[]), is_cut);
    }
}

#[test]
fn a_tier_of_tomahawks_limits_the_pmax_that_it_shares() {
    let sets =
        ["switch.ecn.pmax=0.2", "switch.spine.preset=tomahawk-4", "switch.spine.ecn.pmax=0.1"];
    for (sets, expected) in [(&sets[..2], Some("0.25")), (&sets[..], None)] {
        let rounded =
            fabric_config::rounding::round(&load("starter", "dcqcn", sets), "dcqcn").unwrap();
        let change = rounded.changes.iter().find(|it| it.key.ends_with("pmax"));
        assert_eq!(change.map(|it| it.to.as_str()), expected);
    }
}
