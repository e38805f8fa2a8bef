//! What a server's disk has of the list of servers, and of the choice of the next.

use std::collections::BTreeSet;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use fabric_records::{add_checksum, has_valid_checksum};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::has_same_keys;
use crate::credentials::HandOverKey;
use crate::error::{At, Result};
use crate::members::{DEFAULT_COPIES, Members};
use crate::votes::Votes;
use crate::{Hash, ServerFile};

pub(super) const LIST: &str = "store/members.json";
const VOTES: &str = "store/votes.json";
const GONE_ON: &str = "store/gone-on.json";
const KEY: &str = "store/hand-over-key.json";
const TOKENS: &str = "store/tokens.json";

/// What is kept of `--trust-this-disk` or `--last-survivor` until the absent servers have been heard.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct GoneOn {
    /// The servers that went on, this one included. It is empty if none is absent.
    pub with: BTreeSet<usize>,
}

#[derive(Serialize, Deserialize)]
struct StoredKey {
    key: HandOverKey,
}

/// The tokens that a server has worked with. Its file may come back from before a change.
#[derive(Clone, Serialize, Deserialize)]
struct Tokens {
    /// The latest, as a server's file has it.
    latest: String,
    /// The hashes of the earlier ones.
    retired: BTreeSet<Hash>,
}

/// Every method may wait for the disk.
pub(super) struct Stored {
    dir: PathBuf,
    pub members: Option<Members>,
    pub votes: Votes,
    pub gone_on: GoneOn,
    /// It may be that of an earlier token.
    pub key: Option<HandOverKey>,
    tokens: Option<Tokens>,
}

impl Stored {
    /// A file that is missing or damaged counts as an empty disk, and the other servers make up for it.
    pub fn read(file: &ServerFile, dir: &Path) -> Self {
        let members = read(&dir.join(LIST)).filter(|it| has_same_keys(file, it));
        let is_current = |votes: &Votes| {
            members.as_ref().is_some_and(|it| it.version == votes.version)
                && votes.accepted.as_ref().is_none_or(|(_, it)| has_same_keys(file, it))
        };
        let votes = read(&dir.join(VOTES)).filter(is_current).unwrap_or_default();
        let gone_on = members.as_ref().and_then(|_| read(&dir.join(GONE_ON))).unwrap_or_default();
        let key = read(&dir.join(KEY)).map(|StoredKey { key }| key);
        let tokens = read(&dir.join(TOKENS));
        Self { dir: dir.to_owned(), members, votes, gone_on, key, tokens }
    }

    /// Returns `file` with the latest token, if the one that it has was changed since.
    pub fn with_later_token(&self, file: &ServerFile) -> Option<ServerFile> {
        let Tokens { latest, retired } = self.tokens.as_ref()?;
        retired.contains(&file.token_hash().into()).then(|| file.with_token(latest))
    }

    /// Notes the token of `file` as the latest, unless it has been changed since.
    pub fn keep_token(&mut self, file: &ServerFile) -> Result<()> {
        let latest = file.clone().without_token().cluster.token;
        let mut tokens = Tokens { latest, retired: BTreeSet::new() };
        if let Some(Tokens { latest, retired }) = &self.tokens {
            if *latest == tokens.latest || retired.contains(&file.token_hash().into()) {
                return Ok(());
            }
            tokens.retired = retired | &[file.with_token(latest).token_hash().into()].into();
        }
        // It holds in memory even if the disk refuses it.
        write(&self.dir.join(TOKENS), self.tokens.insert(tokens))
    }

    /// Has a key that an earlier release has stored be readable only by its owner.
    pub fn close_key(&self) {
        _ = std::fs::set_permissions(self.dir.join(KEY), Permissions::from_mode(0o600));
    }

    /// The list with which the `founders` begin. If their files have new keys and the default number of
    /// copies, the number on the disk stays. That list is a later version, so empty disks learn it too.
    pub fn first_list(&self, founders: Members) -> Members {
        let earlier = read::<Members>(&self.dir.join(LIST)).filter(|_| self.members.is_none());
        match earlier.map(|it| it.copies) {
            Some(copies) if founders.copies == DEFAULT_COPIES && copies != DEFAULT_COPIES => {
                Members { version: 1, copies, ..founders }
            }
            _ => founders,
        }
    }

    pub fn version(&self) -> u32 {
        self.members.as_ref().map_or(0, |members| members.version)
    }

    /// Stores `members`, unless the disk has them or a later list.
    pub fn keep_list(&mut self, members: &Members) -> Result<()> {
        if self.members.as_ref().is_none_or(|stored| stored < members) {
            write(&self.dir.join(LIST), members)?;
            self.members = Some(members.clone());
        }
        Ok(())
    }

    /// It holds in memory even if the disk refuses it.
    pub fn keep_gone_on(&mut self, with: BTreeSet<usize>) -> Result<()> {
        self.gone_on = GoneOn { with };
        write(&self.dir.join(GONE_ON), &self.gone_on)
    }

    pub fn keep_key(&mut self, key: HandOverKey) -> Result<()> {
        if self.key.is_none_or(|stored| stored.hash() != key.hash()) {
            write(&self.dir.join(KEY), &StoredKey { key })?;
            self.key = Some(key);
        }
        Ok(())
    }

    pub fn forget_key(&mut self) -> Result<()> {
        self.key = None;
        fabric_durable::remove_file(&self.dir.join(KEY)).at(&self.dir)
    }

    pub fn keep_votes(&mut self, votes: Votes) -> Result<()> {
        write(&self.dir.join(VOTES), &votes)?;
        self.votes = votes;
        Ok(())
    }
}

fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let json = std::fs::read(path).ok().filter(|json| has_valid_checksum(json))?;
    serde_json::from_slice(&json).ok()
}

fn write(path: &Path, value: &impl Serialize) -> Result<()> {
    let json = serde_json::to_vec(value).expect("it is plain data");
    fabric_durable::write_private(path, &add_checksum(&json)).at(path)
}
