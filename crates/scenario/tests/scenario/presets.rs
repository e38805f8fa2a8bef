//! Switch presets, and what they give way to.

use fabric_model::hardware::Availability;
use fabric_model::units::Bytes;

use crate::{SMALL, assert_refused, first_run, load, shipped};

const MIB: u64 = 1 << 20;

/// The buffer and the cell.
fn memory(switch: &str, sets: &[&str]) -> (u64, u64) {
    let run = first_run(load(&format!("{SMALL}[switch]\n{switch}"), sets));
    (run.fabric.settings.switch.buffer.0, run.fabric.settings.switch.cell.0)
}

#[test]
fn a_preset_lies_just_under_the_file_or_flag_that_names_it() {
    let own = "preset = 'tomahawk-3'\nbuffer = '9MB'";
    assert_eq!(memory("preset = 'tomahawk-3'", &[]), (64 * MIB, 254));
    assert_eq!(memory(own, &[]), (9_000_000, 254));
    assert_eq!(memory(own, &["switch.preset=spectrum-2"]), (42 * MIB, 144));
    assert_eq!(memory(own, &["switch.preset=spectrum-2", "switch.buffer=7MB"]), (7_000_000, 144));
    assert_eq!(memory(own, &["switch.preset=none"]), (9_000_000, 1));
}

#[test]
fn columns_can_compare_two_chips() {
    let scenario = load(SMALL, &["scheme.hpcc.set.switch.preset=tomahawk-2"]).unwrap();
    let cell = |label| scenario.build(label, 1).unwrap().fabric.settings.switch.cell;
    assert_eq!([cell("dcqcn"), cell("hpcc")], [Bytes(1), Bytes(208)]);
}

#[test]
fn a_resolved_scenario_keeps_what_overrode_its_preset() {
    let scenario = load(SMALL, &["switch.preset=tomahawk-4", "switch.buffer=7MB"]).unwrap();
    let again = first_run(load(&scenario.resolved("hpcc", 1).toml, &[]));
    assert_eq!(again, scenario.build("hpcc", 1).unwrap());
}

#[test]
fn only_chips_with_under_128_ports_are_too_small_for_kestrel() {
    let warnings = |chip| {
        shipped("kestrel-pinned", &[&format!("switch.preset={chip}")]).unwrap().warnings().to_vec()
    };
    for chip in ["tomahawk-3", "tomahawk-4", "spectrum-3"] {
        assert!(warnings(chip).is_empty());
    }
    for chip in ["tomahawk-2", "spectrum-2"] {
        let [warning] = &warnings(chip)[..] else { panic!("{:?}", warnings(chip)) };
        assert!(warning.contains(chip) && warning.ends_with("built from it: 64"), "{warning}");
    }
}

#[test]
fn an_unknown_preset_is_refused_with_the_closest() {
    let result = load(&format!("{SMALL}[switch]\npreset = 'spectrum3'"), &[]);
    assert_refused(result, "s.toml:9", "did you mean `spectrum-3`");
}

#[test]
fn every_chip_has_room_for_automatic_headroom_on_all_its_ports_and_100_m_of_cable() {
    for (chip, ports, rate) in [
        ("tomahawk-2", 64, "100Gbps"),
        ("tomahawk-3", 128, "100Gbps"),
        ("tomahawk-4", 64, "400Gbps"),
        ("tomahawk-5", 64, "800Gbps"),
        ("tomahawk-5", 128, "400Gbps"),
        ("spectrum-2", 64, "100Gbps"),
        ("spectrum-3", 32, "400Gbps"),
        ("spectrum-4", 64, "800Gbps"),
        ("spectrum-4", 128, "400Gbps"),
    ] {
        let sets = [
            &format!("switch.preset={chip}"),
            &format!("topology.hosts={ports}"),
            &format!("topology.rate={rate}"),
            "topology.length=100m",
            "priorities.lossless=[3,4]",
        ];
        assert_eq!(load(SMALL, &sets).unwrap().warnings(), [""; 0], "{chip}");
    }
}

#[test]
fn headroom_that_does_not_fit_a_slice_is_refused_and_a_shared_pool_is_offered() {
    let long_cables = [
        "switch.preset=tomahawk-5",
        "topology.hosts=64",
        "topology.rate=800Gbps",
        "topology.delay=5us",
    ];
    let refusal = load(SMALL, &long_cables).unwrap_err();
    assert!(refusal.to_string().contains("for the 32 ports of one slice"), "{refusal}");
    assert!(refusal.remedy().contains("`switch.shared_headroom`"));

    let shared = load(SMALL, &[&long_cables[..], &["switch.shared_headroom=50MB"]].concat());
    assert!(shared.unwrap().warnings()[0].contains("lossless packets may be dropped"));
}

#[test]
fn under_a_profile_a_preset_supplies_only_its_sizes_and_says_so() {
    let chip = |sets: &[&str]| {
        let scenario = load(SMALL, &[&["switch.preset=tomahawk-5"], sets].concat()).unwrap();
        let switch = scenario.build("hpcc", 1).unwrap().fabric.settings.switch;
        assert_eq!((switch.buffer, switch.cell), (Bytes(2 * 341_080 * 254), Bytes(254)));
        (switch.slices, switch.latency.as_nanos(), scenario.warnings().join("\n"))
    };
    assert_eq!(chip(&[]), (2, 700, String::new()));
    let (slices, latency_ns, warning) = chip(&["profile=ideal"]);
    assert_eq!((slices, latency_ns), (1, 0));
    assert!(warning.contains("not its `switch.latency`, `switch.slices`"), "{warning}");
    let (slices, _, warning) = chip(&["profile=ideal", "switch.slices=4"]);
    assert!(slices == 4 && !warning.contains("slices"), "{warning}");

    // An earlier version's resolved scenario has the capacity, but none of the preset's newer keys.
    let spelt_out = format!("{SMALL}[switch]\npreset = 'tomahawk-3'\ncapacity = '12.8Tbps'");
    assert_eq!(load(&spelt_out, &["profile=ideal"]).unwrap().warnings(), [""; 0]);
}

#[test]
fn impossible_slices_and_shared_headroom_are_refused() {
    for set in
        ["slices=0", "slices=17", "slices=-1", "shared_headroom=3bdp", "shared_headroom=NaN%"]
    {
        assert!(load(SMALL, &[&format!("switch.{set}")]).is_err(), "{set}");
    }
    for set in ["switch.shared_headroom=1e300%", "switch.shared_headroom=32MB"] {
        assert_refused(
            load(SMALL, &[set]),
            &format!("--set {set}"),
            "lower `switch.shared_headroom`",
        );
    }
}

#[test]
fn a_chip_is_standard_hardware_with_its_own_buffer_and_not_with_a_byte_more() {
    let presets = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/presets")).unwrap();
    for file in presets.map(|it| it.unwrap().path()) {
        let chip = format!("switch.preset={}", file.file_stem().unwrap().display());
        let own = memory("", &[&chip]).0;
        let availability = |bytes: u64| {
            let run = first_run(load(SMALL, &[&chip, &format!("switch.buffer={bytes}B")]));
            run.fabric.hardware().availability
        };
        let expected =
            [Availability::Standard, Availability::Standard, Availability::OtherSwitches];
        assert_eq!([own / 2, own, own + 1].map(availability), expected, "{chip}");
    }
}
