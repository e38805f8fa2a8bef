//! Small inputs that ask for absurdly much are refused before it is made.

use fabric_scenario::{Error, Scenario};

use crate::{Folder, SMALL, assert_refused, gzip, load};

fn with_file(contents: impl AsRef<[u8]>, set: &str) -> Result<Scenario, Error> {
    let folder = Folder::new();
    folder.write("file", contents);
    folder.load(&format!("{set}\n{SMALL}"), &[])
}

#[test]
fn a_file_that_unpacks_a_thousandfold_is_refused() {
    let bomb = gzip(&" ".repeat(1 << 20)).repeat(900);
    assert_refused(with_file(bomb, "flows = [{ file = 'file' }]"), "file:1", "once unpacked");
}

#[test]
fn a_scenario_is_not_a_place_for_megabytes() {
    let padded = format!("{SMALL}{}", " ".repeat(16 << 20));
    assert_refused(load(&padded, &[]), "s.toml:1", "over 16 MiB");
}

#[test]
fn an_endless_record_is_refused_in_every_format() {
    for (start, words) in [
        ("1\n0 1 3 100 1000 2.5", "fields"),
        ("Nodes 2 Connections 1\n0->1 start 0 size 1", "unknown word"),
        ("num_ranks 1\nrank 0 { calc 1", "unknown word"),
    ] {
        let file = format!("{start}{}\n}}\n", " 1".repeat(1000));
        assert_refused(with_file(file, "flows = [{ file = 'file' }]"), "file:2", words);
    }
}
