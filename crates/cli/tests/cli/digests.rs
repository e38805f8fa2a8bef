//! The `ideal` profile repeats the results of commit ed2f925, whose switches and NICs took no time.
//! The digests here were made by that commit. Only the fix of a bug, or a change of random streams, may
//! change them, and the changelog must then say so. They were renewed when an ACK began to end a back-off,
//! when HPCC's rounds began to outlast a change of path, when overtaken packets ceased to cause further
//! NAKs, and when each port got its own random numbers.

use crate::harness::TestDir;

const SCENARIO: &str = include_str!("pinned-digests.toml");

/// Runs the scenario with these `flags`, and checks the start of each scheme's digest.
#[track_caller]
fn assert_digests(flags: &str, pinned: &[(&str, &str)]) {
    let test_dir = TestDir::with_scenario(SCENARIO);
    let schemes: Vec<&str> = pinned.iter().map(|(scheme, _)| *scheme).collect();
    let schemes = schemes.join(",");
    test_dir.call(&format!("run scenario.toml --out out --scheme {schemes} {flags}")).exits(0);
    for (scheme, digest) in pinned {
        assert_eq!(test_dir.run_folder("out", scheme, 1).digest()[..12], **digest, "{scheme}");
    }
}

#[test]
fn every_scheme_keeps_its_digest() {
    assert_digests(
        "--profile ideal",
        &[
            ("credit", "ea0d9fa9b424"),
            ("dcqcn-paper", "334c2cf6263c"),
            ("dcqcn-window", "0e28869f2bbf"),
            ("dcqcn", "262c01c110c8"),
            ("dctcp", "c66cb1593dc8"),
            ("hpcc-pint", "7963b199bf31"),
            ("hpcc", "98de6e4392c6"),
            ("nscc", "3d211f052824"),
            ("pfc-only", "baa5cd6dbdf9"),
            ("powertcp", "2240910b45d1"),
            ("swift", "6ecf963285c1"),
            ("timely", "b50a5a3c05c3"),
        ],
    );
}

#[test]
fn spraying_over_lossy_links_keeps_its_digests() {
    let flags = "--profile ideal --set routing.balance=spray --set nic.recovery=selective-repeat \
                 --set topology.rate=400Gbps --set topology.loss=0.001";
    assert_digests(flags, &[("dcqcn", "0ce7b1a4dc60"), ("nscc", "bb72d36c4192")]);
}

#[test]
fn a_profile_that_builds_on_ideal_keeps_its_digests() {
    assert_digests("--profile hpcc-ns3", &[("dcqcn", "4f4139ed87fe"), ("hpcc", "80baa5b1b04e")]);
}

/// The presets have since gained slices, latencies and a rule for XON, which a profile leaves out.
#[test]
fn presets_keep_their_digests() {
    for (chip, digest) in [
        ("tomahawk-2", "9d001d57d408"),
        ("tomahawk-3", "bf167c8c7b8f"),
        ("spectrum-3", "3f3a5f306fa2"),
    ] {
        let sets = "--set switch.buffer=3MB --set switch.queue_limit=none";
        let flags = format!("--profile ideal --set switch.preset={chip} {sets}");
        assert_digests(&flags, &[("pfc-only", digest)]);
    }
}
