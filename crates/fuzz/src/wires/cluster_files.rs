//! The files that a cluster reads: results as tar files, and its settings.

use std::fs;

use fabric_cluster::fuzzing::unpack_bundle;
use fabric_cluster::setup::{Setup, cluster_file};
use fabric_cluster::{Client, ClusterFile, ServerFile};

use super::scratch;
use crate::{Target, words};

pub const BUNDLE: Target = Target {
    name: "bundle",
    run: bundle,
    seeds: || vec![pack(&[("summary.json", b"{}"), (&"long".repeat(40), b"name")])],
    words: || words("77777777777 size= path= GNU.sparse.size= ustar ././@LongLink ../ L K S x g"),
};

pub const SETTINGS: Target = Target {
    name: "cluster-toml",
    run: settings,
    seeds: sound_settings,
    words: || words("keep_free_mb= machine= number= 9223372036854775807 https:// [::1] localhost"),
};

pub fn pack(files: &[(&str, &[u8])]) -> Vec<u8> {
    let mut tar = tar::Builder::new(Vec::new());
    for &(name, contents) in files {
        let mut header = tar::Header::new_gnu();
        header.set_size(contents.len() as u64);
        tar.append_data(&mut header, name, contents).unwrap();
    }
    tar.into_inner().unwrap()
}

/// The checksum of whatever looks like a header is made right.
fn bundle(input: &[u8]) {
    let mut bytes = input.to_vec();
    for block in bytes.chunks_exact_mut(512).filter(|block| block[148] != 0) {
        let mut header = tar::Header::from_byte_slice(block).clone();
        header.set_cksum();
        block.copy_from_slice(header.as_bytes());
    }
    let root = scratch();
    let (packed, dir) = (root.path().join("bundle"), root.path().join("run"));
    fs::write(&packed, &bytes).and(fs::create_dir(&dir)).unwrap();
    _ = unpack_bundle(&packed, &dir);
    let sizes = fs::read_dir(&dir).unwrap().map(|it| it.unwrap().metadata().unwrap().len());
    assert!(sizes.sum::<u64>() <= bytes.len() as u64, "more came out than went in");
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 2, "something got out");
}

fn sound_settings() -> Vec<Vec<u8>> {
    let files = |has_tls| {
        let (dir, hosts) = (scratch(), vec!["127.0.0.1".into()]);
        let setup = Setup {
            copies: 3,
            hosts,
            port: 7470,
            has_tls,
            as_separate_machines: true,
            team_etcd: None,
        };
        setup.write(dir.path()).unwrap();
        [cluster_file(dir.path()), dir.path().join("server-1.toml")].map(|it| fs::read(it).unwrap())
    };
    [false, true].into_iter().flat_map(files).collect()
}

/// Nothing is sent, since the addresses could be anyone's.
fn settings(input: &[u8]) {
    let dir = scratch();
    let path = dir.path().join("settings.toml");
    fs::write(&path, input).unwrap();
    _ = ClusterFile::read(&path).and_then(|file| Client::new(&file));
    if let Ok(file) = ServerFile::read(&path) {
        _ = fabric_cluster::fuzzing::prepare_server(file, dir.path());
    }
}
