//! The results below a folder that `save` cannot keep.

use std::fs;
use std::path::Path;

use fabric_records::Run;
use fabric_study::Key;

/// A line for each place below `root` that has results, or may have, and is no run folder of its own.
pub fn left_out(root: &Path) -> Vec<String> {
    let (mut lines, mut unvisited) = (Vec::new(), vec![root.to_owned()]);
    let real_root = root.canonicalize().unwrap_or_else(|_| root.to_owned());
    while let Some(dir) = unvisited.pop() {
        if Run::is_run_folder(&dir) {
            continue;
        }
        for path in entries_of(&dir).filter(|it| !Run::is_staged(it)) {
            let why = match path.canonicalize() {
                _ if !path.is_symlink() => {
                    unvisited.extend(path.is_dir().then_some(path));
                    continue;
                }
                Err(_) => "it is a link that leads nowhere",
                Ok(real) if !real.starts_with(&real_root) && has_results(&real) => {
                    "it is a link, so give `save` the folder that it leads to"
                }
                Ok(_) => continue,
            };
            lines.push(format!("{} is not saved: {why}", path.display()));
        }
        if has_figures_without_tables(&dir) {
            let why = "it has a sweep's figures without their tables";
            lines.push(format!("not all of {} is saved: {why}", dir.display()));
        }
    }
    lines.sort();
    lines
}

fn entries_of(dir: &Path) -> impl Iterator<Item = std::path::PathBuf> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// A folder that cannot be searched may have some.
fn has_results(dir: &Path) -> bool {
    let has_figures =
        || has_figures_without_tables(dir) || has_figures_without_tables(&dir.join("runs"));
    dir.is_dir() && (Run::search(dir).map_or(true, |it| !it.folders.is_empty()) || has_figures())
}

/// A sweep keeps each run's figures in `<key>.json`, and its tables in the folder `<key>`.
fn has_figures_without_tables(dir: &Path) -> bool {
    entries_of(dir).any(|path| {
        let is_of_job =
            path.file_stem().is_some_and(|it| Key::from_hex(it.as_encoded_bytes()).is_ok());
        is_of_job
            && path.extension().is_some_and(|it| it == "json")
            && !path.with_extension("").exists()
    })
}
