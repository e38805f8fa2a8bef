//! Works out the identities that `src/identity.rs` describes.
//!
//! Each is a hash of some crates' code, and of the versions of the libraries that they use. No test,
//! comment, path, time or compiler is in it, so the same code gives the same identity anywhere.

use std::collections::BTreeSet;
use std::error::Error;
use std::path::{Path, PathBuf};

use toml::{Table, Value};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// What decides a run's records, besides the crate `sampled` and those that it needs.
const INPUTS: [&str; 3] = ["scenario/presets", "scenario/profiles", "study/src/certain_miss"];

/// What decides the figures of a run and of its reruns, besides the simulation and the crate `explain`.
const FIGURES: [&str; 4] = [
    "study/src/execute.rs",
    "study/src/busiest_link.rs",
    "study/src/weak_points",
    "study/src/reruns",
];

fn main() -> Result<()> {
    let build = identity("", "sampled", &INPUTS)?;
    println!("cargo::rustc-env=FABRIC_BUILD={build}");
    // The crate `measure` has this script too. It needs only the first identity, and so is not built again for the others.
    if std::env::var("CARGO_PKG_NAME")? == "fabric-verdict" {
        let measuring = identity(&build, "explain", &FIGURES)?;
        println!("cargo::rustc-env=FABRIC_MEASURING={measuring}");
        println!("cargo::rustc-env=FABRIC_JUDGING={}", identity(&measuring, "verdict", &[])?);
    }
    Ok(())
}

/// Returns the folder of the crate `top`, and those of all the workspace's crates that it needs.
fn with_dependencies(top: &str) -> Result<Vec<PathBuf>> {
    let (mut found, mut wanted) = (BTreeSet::new(), vec![top.to_owned()]);
    while let Some(name) = wanted.pop() {
        let dir = Path::new("..").join(name);
        let manifest = read(&dir.join("Cargo.toml"))?;
        if found.insert(dir) {
            let names =
                dependencies(&manifest).filter_map(|(name, _)| name.strip_prefix("fabric-"));
            wanted.extend(names.map(str::to_owned));
        }
    }
    Ok(found.into_iter().collect())
}

fn dependencies(manifest: &Table) -> impl Iterator<Item = (&String, &Value)> {
    manifest.get("dependencies").and_then(Value::as_table).into_iter().flatten()
}

/// Hashes an `earlier` identity, the crate `top` with all that it needs, and `other_sources` below the
/// folder of crates.
fn identity(earlier: &str, top: &str, other_sources: &[&str]) -> Result<String> {
    let (mut hasher, folder) = (blake3::Hasher::new(), Path::new(".."));
    hasher.update(earlier.as_bytes());
    let crates = with_dependencies(top)?;
    let sources = crates.iter().map(|it| it.join("src"));
    for root in sources.chain(other_sources.iter().map(|it| folder.join(it))) {
        println!("cargo::rerun-if-changed={}", root.display());
        let entries = walkdir::WalkDir::new(root).sort_by_file_name().into_iter();
        for entry in entries.filter_entry(|entry| !is_hidden_or_test(entry.path())) {
            let path = entry?.into_path();
            if path.extension().is_some_and(|it| it == "rs" || it == "toml" || it == "csv") {
                let text = std::fs::read_to_string(&path)?;
                let code = text.lines().filter(|line| !line.trim_start().starts_with("//"));
                let code = Vec::from_iter(code).join("\n");
                hasher.update(format!("{} {}\n{code}", path.display(), code.len()).as_bytes());
            }
        }
    }
    for library in libraries(&crates)? {
        hasher.update(format!("{library}\n").as_bytes());
    }
    Ok(hasher.finalize().to_hex()[..16].to_owned())
}

fn is_hidden_or_test(path: &Path) -> bool {
    let name = path.file_stem().unwrap_or_default().to_string_lossy();
    name.starts_with('.') || name == "tests" || name.ends_with("_tests")
}

/// How `crates` declare their libraries, and the version of every library that those need in turn.
fn libraries(crates: &[PathBuf]) -> Result<BTreeSet<String>> {
    let (workspace, lock) =
        (read("../../Cargo.toml".as_ref())?, read("../../Cargo.lock".as_ref())?);
    let (mut found, mut wanted) = (BTreeSet::new(), Vec::new());
    for dir in crates {
        let manifest = read(&dir.join("Cargo.toml"))?;
        for (name, own) in dependencies(&manifest) {
            let shared = workspace["workspace"]["dependencies"].get(name);
            found.extend(shared.into_iter().chain([own]).map(|it| format!("{name} = {it}")));
            wanted.push(name.clone());
        }
    }
    let packages = lock["package"].as_array().ok_or("Cargo.lock lists no packages")?;
    // The lock file adds a version to a name only if it has several.
    while let Some(library) = wanted.pop() {
        for package in packages.iter().filter(|package| package.get("source").is_some()) {
            let [name, version] =
                ["name", "version"].map(|key| package[key].as_str().unwrap_or(""));
            let full_name = format!("{name} {version}");
            if (library == name || library == full_name) && found.insert(full_name) {
                let needs = package.get("dependencies").and_then(Value::as_array);
                wanted
                    .extend(needs.into_iter().flatten().filter_map(Value::as_str).map(Into::into));
            }
        }
    }
    Ok(found)
}

fn read(path: &Path) -> Result<Table> {
    println!("cargo::rerun-if-changed={}", path.display());
    Ok(std::fs::read_to_string(path)?.parse()?)
}
