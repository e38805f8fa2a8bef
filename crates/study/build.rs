//! Works out the build's identity: a hash of the sources that decide what a run records and how it
//! is measured and exchanged. No path, time or compiler is in it, so the same sources give the same anywhere.

use std::path::Path;

/// Relative to the workspace. The lock file stands for the libraries.
const DECISIVE: [&str; 14] = [
    "Cargo.lock",
    "Cargo.toml",
    "crates/model/src",
    "crates/records/src",
    "crates/scenario/src",
    "crates/scenario/presets",
    "crates/scenario/profiles",
    "crates/engine/src",
    "crates/check/src",
    "crates/measure/src",
    "crates/explain/src",
    "crates/verdict/src",
    "crates/study/src",
    // A cluster admits only its own build, and so only its own protocol.
    "crates/cluster/src",
];

fn main() -> std::io::Result<()> {
    let workspace = Path::new("../..");
    let mut hasher = blake3::Hasher::new();
    for root in DECISIVE.map(|path| workspace.join(path)) {
        println!("cargo::rerun-if-changed={}", root.display());
        for entry in walkdir::WalkDir::new(root).sort_by_file_name() {
            let path = entry?.into_path();
            let is_hidden = path.file_name().is_some_and(|it| it.as_encoded_bytes()[0] == b'.');
            let is_source =
                path.extension().is_some_and(|it| it == "rs" || it == "toml" || it == "lock");
            if is_source && !is_hidden {
                // Git may check text out with either line ending.
                let text = std::fs::read_to_string(&path)?.replace("\r\n", "\n");
                hasher.update(format!("{} {}\n{text}", path.display(), text.len()).as_bytes());
            }
        }
    }
    println!("cargo::rustc-env=FABRIC_BUILD={}", &hasher.finalize().to_hex()[..16]);
    Ok(())
}
