//! The crate's modules import each other only in the order that `lib.rs` documents, which rules out
//! cycles between them.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

const SRC: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src");

fn crate_root() -> String {
    fs::read_to_string(Path::new(SRC).join("lib.rs")).unwrap()
}

/// Returns the modules that the section "Layers" of `lib.rs` lists, from the bottom up.
fn documented_order() -> Vec<String> {
    let root = crate_root();
    let (_, section) = root.split_once("//! # Layers").unwrap();
    let list = section.lines().skip_while(|line| !line.starts_with("//! 1."));
    let list = list.take_while(|line| line.starts_with("//!"));
    list.flat_map(|line| line.split('`').skip(1).step_by(2)).map(str::to_owned).collect()
}

/// Returns the Rust files of the module at `path`, which has no extension, and of its submodules.
fn files_of(path: &Path) -> Vec<PathBuf> {
    let mut files = Vec::from_iter(Some(path.with_extension("rs")).filter(|file| file.exists()));
    if let Ok(entries) = fs::read_dir(path) {
        let children = entries.map(|entry| entry.unwrap().path().with_extension(""));
        files.extend(BTreeSet::from_iter(children).iter().flat_map(|child| files_of(child)));
    }
    files
}

/// Returns the first segment of every path from the crate's root in `file`. Comments are left out,
/// and so are the test modules at the end of a file, which may use anything.
fn imports_of(file: &Path) -> BTreeSet<String> {
    let text = fs::read_to_string(file).unwrap();
    let lines = Vec::from_iter(text.lines());
    let opens_test_module = |pair: &[&str]| {
        pair[0] == "#[cfg(test)]" && pair[1].contains("mod ") && pair[1].ends_with('{')
    };
    let end = lines.windows(2).position(opens_test_module).unwrap_or(lines.len());
    let code = lines[..end].iter().filter(|line| !line.trim_start().starts_with("//"));
    let paths = code.flat_map(|line| line.split("crate::").skip(1));
    let first_segment = |path: &str| {
        path.split(|c: char| !c.is_alphanumeric() && c != '_').next().unwrap().to_owned()
    };
    paths.map(first_segment).collect()
}

#[test]
fn every_module_is_in_the_list_of_layers() {
    let root = crate_root();
    let declarations = root.lines().map(|line| line.trim_start_matches("pub "));
    let modules = declarations.filter_map(|line| line.strip_prefix("mod ")?.strip_suffix(';'));
    let mut listed = documented_order();
    listed.sort();
    assert_eq!(listed, Vec::from_iter(modules.filter(|&module| module != "node_tests")));
}

#[test]
fn a_module_imports_only_those_that_are_listed_before_it() {
    let order = documented_order();
    for (position, module) in order.iter().enumerate() {
        let files = files_of(&Path::new(SRC).join(module));
        assert!(!files.is_empty(), "the module `{module}` has no file");
        for file in files {
            // A name that the root re-exports, as in `crate::Fabric`, would hide which module it is
            // from. It is not in the list, so it fails too.
            for import in imports_of(&file) {
                assert!(
                    order[..=position].contains(&import),
                    "{} uses `crate::{import}`, which is not a module below `{module}`",
                    file.display()
                );
            }
        }
    }
}
