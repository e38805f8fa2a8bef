//! A run folder as one tar file, so that a copy costs one checksum and one fsync.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use fabric_records::{Run, open_plain};
use fabric_study::{Job, MEASURING};

use crate::Hash;
use crate::api::SharedScenario;
use crate::error::{At, Kind, Result};

pub(crate) const SUMMARY: &str = "summary.json";
pub(crate) const SCENARIO: &str = "scenario.toml";
/// Takes the place of a scenario that is mostly in another stored file.
const SHARED_SCENARIO: &str = "scenario.shared.json";
/// Holds a [`fabric_study::encoded_analysis`]. It is no plain name, so no file of a user's can take its place, and
/// it is never unpacked into a folder.
const ANALYSIS: &str = ".analysis";

/// The name of the input that has a job measure this bundle again, in place of simulating. It gives
/// such a job a key of its own for each version of the measuring.
pub(crate) fn to_measure_again() -> String {
    format!("measured-again-by-{MEASURING}")
}

/// Whether a name that came from elsewhere stays inside the folder that it is joined to.
pub(crate) fn is_plain_name(name: &str) -> bool {
    (1..=255).contains(&name.len()) && !name.starts_with('.') && !name.contains(['/', '\\', '\0'])
}

fn can_hold(entry: &fs::DirEntry) -> io::Result<bool> {
    Ok(is_plain_name(&entry.file_name().to_string_lossy()) && !entry.file_type()?.is_dir())
}

/// Returns what a run's folder has and no bundle can hold, apart from the receipts of its reports.
pub(crate) fn left_out(dir: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let mut paths = BTreeSet::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if !can_hold(&entry)? && !fabric_durable::is_receipts(&entry.file_name()) {
            paths.insert(entry.path());
        }
    }
    Ok(paths)
}

/// Packs a run's files, but for those that are `stored_apart`. Equal runs give equal bundles,
/// whether they have been saved before or not. It fails if a file was damaged by the time it was packed.
pub(crate) fn pack(
    run: &Run,
    stored_apart: impl Fn(&str) -> bool,
    shared: Option<&SharedScenario>,
    analysis: Option<&[u8]>,
    to: &Path,
) -> Result<Hash> {
    let pack = || -> io::Result<Hash> {
        let mut tar = tar::Builder::new(BufWriter::new(File::create(to)?));
        let mut add =
            |name: &Path, size, contents: &mut dyn io::Read| append(&mut tar, name, size, contents);
        let mut unsaved = run.clone();
        (unsaved.summary.saved, unsaved.summary.copies) = (false, 1);
        unsaved.summary.asked_unix_micros = None;
        let json = unsaved.summary_json();
        add(SUMMARY.as_ref(), json.len() as u64, &mut &json[..])?;

        let mut entries = fs::read_dir(&run.dir)?.collect::<io::Result<Vec<_>>>()?;
        entries.sort_by_key(fs::DirEntry::file_name);
        for entry in entries {
            let name = entry.file_name().to_string_lossy().into_owned();
            if let Some(shared) = shared.filter(|_| name == SCENARIO) {
                let json = serde_json::to_vec(shared)?;
                add(SHARED_SCENARIO.as_ref(), json.len() as u64, &mut &json[..])?;
            } else if can_hold(&entry)? && name != SUMMARY && !stored_apart(&name) {
                let mut file = open_plain(&entry.path())?;
                add(entry.file_name().as_ref(), file.metadata()?.len(), &mut file)?;
            }
        }
        if let Some(mut analysis) = analysis {
            add(ANALYSIS.as_ref(), analysis.len() as u64, &mut analysis)?;
        }
        tar.into_inner()?.flush()?;
        Hash::of_file(to)
    };
    let bundle = pack().at(&run.dir)?;
    run.verify_again()?;
    Ok(bundle)
}

/// Adds exactly the first `size` bytes of a file, since the next header's place depends on that. Another
/// program may still be writing the file.
fn append(
    tar: &mut tar::Builder<impl Write>,
    name: impl AsRef<Path>,
    size: u64,
    contents: impl io::Read,
) -> io::Result<()> {
    let (mut header, mut contents) = (tar::Header::new_gnu(), contents.take(size));
    header.set_mode(0o644);
    header.set_size(size);
    tar.append_data(&mut header, &name, &mut contents)?;
    let name = name.as_ref().display();
    match contents.limit() {
        0 => Ok(()),
        _ => Err(io::Error::other(format!("{name} became shorter while it was being read"))),
    }
}

/// Unpacks plain files only, whatever the bundle holds. Returns the run's analysis, if it has one.
pub(crate) fn unpack(bundle: &Path, dir: &Path) -> Result<Option<Vec<u8>>> {
    unpack_from(BufReader::new(File::open(bundle).at(bundle)?), bundle, dir)
}

/// Makes a `job`'s run folder at `dir` from its `bundle`. It returns `None` if that has no tables, or is of
/// a sampled run, whose windows were measured while it was simulated.
pub(crate) fn open(bundle: &[u8], job: &Job, dir: &Path) -> Option<Run> {
    fs::create_dir(dir).ok()?;
    unpack_from(bundle, dir, dir).and_then(|_| take_shared_scenario(dir)).ok()?;
    let inputs = job.files.iter().map(|(name, file)| (name.as_str(), file.contents()));
    for (name, contents) in inputs.chain([(SCENARIO, job.scenario.as_bytes())]) {
        fs::write(dir.join(name), contents).ok()?;
    }
    Run::open(dir).ok().filter(|run| run.verify().is_ok() && run.summary.sampling.is_none())
}

/// Removes from an unpacked bundle what stands for its scenario, if anything does.
pub(crate) fn take_shared_scenario(dir: &Path) -> Result<Option<SharedScenario>> {
    let path = dir.join(SHARED_SCENARIO);
    if dir.join(SCENARIO).exists() || !path.exists() {
        return Ok(None);
    }
    let shared = serde_json::from_slice(&fs::read(&path).at(&path)?).at(&path)?;
    fs::remove_file(&path).at(&path).map(|()| Some(shared))
}

fn unpack_from(contents: impl io::Read, bundle: &Path, dir: &Path) -> Result<Option<Vec<u8>>> {
    let (mut tar, mut analysis) = (tar::Archive::new(contents), None);
    for entry in tar.entries().at(bundle)? {
        let mut entry = entry.at(bundle)?;
        let name = String::from_utf8_lossy(&entry.path_bytes()).into_owned();
        if name == ANALYSIS {
            io::copy(&mut entry, analysis.insert(Vec::new())).at(bundle)?;
            continue;
        }
        if !is_plain_name(&name) || !entry.header().entry_type().is_file() {
            return Err(Kind::Invalid.because(format!("a result holds `{name}`: not a plain file")));
        }
        let path = dir.join(entry.path().at(bundle)?);
        File::create(&path).and_then(|mut file| io::copy(&mut entry, &mut file)).at(&path)?;
    }
    Ok(analysis)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_grows_is_packed_as_it_was_and_one_that_shrinks_is_refused() {
        let (dir, mut tar) = (tempfile::tempdir().unwrap(), tar::Builder::new(Vec::new()));
        for name in ["grown", "next"] {
            append(&mut tar, name, 3, &[7; 2000][..]).unwrap();
        }
        unpack_from(&tar.get_ref()[..], dir.path(), dir.path()).unwrap();
        assert_eq!(fs::read(dir.path().join("next")).unwrap(), [7; 3]);
        append(&mut tar, "shrunk", 3, &[7; 2][..]).unwrap_err();
    }

    #[test]
    fn a_bundle_cannot_write_outside_its_folder() {
        let root = tempfile::tempdir().unwrap();
        let (bundle, dir) = (root.path().join("bundle"), root.path().join("run"));
        fs::create_dir(&dir).unwrap();
        for (name, kind) in [("../out", tar::EntryType::Regular), ("in", tar::EntryType::Symlink)] {
            let mut header = tar::Header::new_old();
            header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
            header.set_entry_type(kind);
            header.set_size(0);
            header.set_cksum();
            fs::write(&bundle, header.as_bytes()).unwrap();

            assert_eq!(unpack(&bundle, &dir).unwrap_err().kind, Kind::Invalid);
        }
        assert!(!root.path().join("out").exists());
    }
}
