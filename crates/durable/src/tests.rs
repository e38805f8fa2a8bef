//! A power loss keeps of each file and folder only what it held when it was last synced. These
//! tests note that at every sync, and check separately that a sync reaches the kernel.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use tempfile::TempDir;

use crate::*;

/// The path of everything that was synced, with the names or the text that it held.
static SYNCS: Mutex<Vec<(PathBuf, String)>> = Mutex::new(Vec::new());

pub(crate) fn note_sync(file: &File) {
    let path = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap();
    let held = if path.is_dir() { names_in(&path) } else { fs::read_to_string(&path).unwrap() };
    SYNCS.lock().unwrap().push((path, held));
}

fn names_in(dir: &Path) -> String {
    let names = fs::read_dir(dir).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    Vec::from_iter(BTreeSet::from_iter(names)).join(" ")
}

/// The syncs under `dir` in order, each as `/path: what it held`.
fn syncs_under(dir: &TempDir) -> Vec<String> {
    let dir = dir.path().canonicalize().unwrap();
    let describe = |(path, held): &(PathBuf, String)| {
        let name = path.strip_prefix(&dir).ok()?.to_str()?;
        let name = if name.starts_with(STAGING_PREFIX) { STAGING_PREFIX } else { name };
        Some(format!("/{name}: {held}"))
    };
    SYNCS.lock().unwrap().iter().filter_map(describe).collect()
}

#[test]
fn a_sync_reaches_the_kernel() {
    // The kernel refuses to sync these, so an error shows that it was asked.
    for path in ["/dev/null", "/proc/sys"] {
        assert_eq!(sync(Path::new(path)).unwrap_err().kind(), ErrorKind::InvalidInput);
        assert_eq!(sync_together(&[path.into()]).unwrap_err().kind(), ErrorKind::InvalidInput);
    }
}

#[test]
fn a_file_is_synced_before_its_rename_and_its_folder_afterwards() {
    for write in [write, write_private, write_new] {
        let dir = TempDir::new().unwrap();
        write(&dir.path().join("file"), b"text").unwrap();
        assert_eq!(syncs_under(&dir), ["/.staging-: text", "/: file"]);
    }
}

#[test]
fn a_private_folder_is_closed_to_other_users_whether_it_is_new_or_not() {
    let dir = TempDir::new().unwrap();
    let mode = |name| dir.path().join(name).metadata().unwrap().permissions().mode() & 0o777;
    fs::create_dir(dir.path().join("old")).unwrap();
    fs::write(dir.path().join("file"), "").unwrap();
    for name in ["", "old", "file"] {
        fs::set_permissions(dir.path().join(name), fs::Permissions::from_mode(0o775)).unwrap();
    }
    for name in ["old", "above/new"] {
        create_private_dir(&dir.path().join(name)).unwrap();
        assert_eq!(mode(name), 0o700);
    }
    assert!(create_private_dir(&dir.path().join("file")).is_err());
    assert_eq!([mode(""), mode("file")], [0o775; 2]);
}

#[test]
fn the_name_of_each_new_folder_is_synced() {
    let dir = TempDir::new().unwrap();
    for _ in 0..2 {
        create_dir_all(&dir.path().join("a/b/c")).unwrap();
        assert_eq!(syncs_under(&dir), ["/a/b: c", "/a: b", "/: a"]);
    }
}

#[test]
fn a_rename_and_a_removal_are_synced() {
    let dir = TempDir::new().unwrap();
    let [old, new] = ["old", "new"].map(|name| dir.path().join(name));
    fs::write(&old, "").unwrap();
    rename(&old, &new).unwrap();
    remove_file(&new).unwrap();
    remove_file(&new).unwrap();
    assert_eq!(syncs_under(&dir), ["/: new", "/: "]);
}

#[test]
fn any_number_of_files_can_be_synced_together() {
    let dir = TempDir::new().unwrap();
    let paths = Vec::from_iter((0..70).map(|index| dir.path().join(index.to_string())));
    for path in &paths {
        fs::write(path, "").unwrap();
    }
    sync_together(&paths).unwrap();
    assert_eq!(BTreeSet::from_iter(syncs_under(&dir)).len(), paths.len());
}

#[test]
fn a_link_is_never_followed() {
    let dir = TempDir::new().unwrap();
    let [target, link] = ["target", "link"].map(|name| dir.path().join(name));
    symlink(&target, &link).unwrap();
    assert!(AtomicFile::create(&link).is_err());
    assert_eq!(write_new(&link, b"text").unwrap_err().kind(), ErrorKind::AlreadyExists);
    write(&link, b"text").unwrap();
    assert_eq!(names_in(dir.path()), "link");
    assert!(!link.is_symlink());
}

#[test]
fn a_file_that_is_not_committed_leaves_nothing_and_replaces_nothing() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("file");
    write(&path, b"first").unwrap();
    drop(AtomicFile::create(&path).unwrap().with(b"second").unwrap());
    assert_eq!(write_new(&path, b"third").unwrap_err().kind(), ErrorKind::AlreadyExists);
    assert_eq!(names_in(dir.path()), "file");
    assert_eq!(fs::read(&path).unwrap(), b"first");
}

#[test]
fn only_its_owner_can_read_a_private_file() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("file");
    write_private(&path, b"secret").unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn an_output_has_its_receipt_on_the_disk_before_it_gets_its_name() {
    let dir = TempDir::new().unwrap();
    Outputs::new(dir.path(), "owner").write(&[("file", "text")]).unwrap();
    let syncs = syncs_under(&dir);
    let receipt = format!("/.fabric-bench-outputs: \n{}\towner\tfile", blake3::hash(b"text"));
    assert_eq!(syncs[..2], ["/.staging-: text", &receipt]);
    assert!(syncs[2].starts_with("/: .fabric-bench-outputs .staging-"), "{syncs:?}");
    assert_eq!(syncs[3..], ["/: .fabric-bench-outputs file"]);
}

#[test]
fn a_receipt_that_was_cut_short_does_not_spoil_later_ones() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join(".fabric-bench-outputs"), "\n0123").unwrap();
    for text in ["first", "second"] {
        Outputs::new(dir.path(), "owner").write(&[("a\tstrange\nname", text)]).unwrap();
    }
}

#[test]
fn receipts_are_not_written_through_a_link() {
    let dir = TempDir::new().unwrap();
    symlink("target", dir.path().join(".fabric-bench-outputs")).unwrap();
    Outputs::new(dir.path(), "owner").write(&[("file", "text")]).unwrap();
    assert_eq!(names_in(dir.path()), ".fabric-bench-outputs file");
}

#[test]
fn a_user_who_may_not_write_the_receipts_can_still_replace_their_own_outputs() {
    let dir = TempDir::new().unwrap();
    let outputs = Outputs::new(dir.path(), "owner");
    outputs.write(&[("file", "first")]).unwrap();
    let read_only = fs::Permissions::from_mode(0o444);
    fs::set_permissions(dir.path().join(".fabric-bench-outputs"), read_only).unwrap();
    for text in ["second", "third"] {
        outputs.write(&[("file", text)]).unwrap();
    }
    assert_eq!(names_in(dir.path()), ".fabric-bench-outputs .fabric-bench-outputs-2 file");
    assert_eq!(outputs.names().unwrap(), [Path::new("file")]);
}

#[test]
fn an_output_that_is_there_already_is_synced_too() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("file"), "text").unwrap();
    Outputs::new(dir.path(), "owner").write(&[("file", "text")]).unwrap();
    assert_eq!(syncs_under(&dir), ["/file: text", "/: file"]);
}

#[test]
fn a_recognised_file_is_moved_aside_before_its_name_has_a_receipt() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("page.html"), "old").unwrap();
    let outputs = Outputs::new(dir.path(), "test").recognising(|start| start == "old");
    outputs.write(&[("page.html", "new")]).unwrap();

    // A crash after this sync leaves the receipt, with which the old page would count as edited.
    let syncs = syncs_under(&dir);
    let has_receipt = |sync: &&String| sync.starts_with("/: ") && sync.contains("-outputs");
    let names = syncs.iter().find(has_receipt).unwrap();
    assert!(names.ends_with(" page.kept-1.html") && !names.contains("page.html"), "{names}");
    assert_eq!(fs::read_to_string(dir.path().join("page.kept-1.html")).unwrap(), "old");
}

#[test]
fn a_write_does_not_fail_if_another_command_removes_an_output_that_was_there_already() {
    /// Contents whose second reading, which is for staging them, removes a file.
    struct Removing(PathBuf, std::cell::Cell<u32>);
    impl AsRef<[u8]> for Removing {
        fn as_ref(&self) -> &[u8] {
            if self.1.replace(self.1.get() + 1) == 1 {
                fs::remove_file(&self.0).unwrap();
            }
            b"text"
        }
    }
    let dir = TempDir::new().unwrap();
    let outputs = Outputs::new(dir.path(), "owner");
    outputs.write(&[("old", "text")]).unwrap();
    let contents = || Removing(dir.path().join("old"), 0.into());
    outputs.write(&[("old", contents()), ("new", contents())]).unwrap();
    assert_eq!(outputs.names().unwrap(), [Path::new("new")]);
}
