//! How a server ends once the list lacks it.
//!
//! A removal is proved for the files that the cluster had at that time. After a restore, the server may have
//! saved others under a rival list. So it first hands over every record and file that the cluster lacks.
//! Its certificate may be revoked by then, so it shows the [`crate::credentials::HandOverKey`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{SHARE_EVERY, ServerList, Stored};
use crate::api::{
    Call, GetPeerStatus, HandCertificates, LONG_DEADLINE, MAX_REQUEST_BYTES, MAX_RUNS, PeerStatus,
    ShareMembers,
};
use crate::catalog::{Name, Part, Record, Sealed};
use crate::error::{Error, Kind, Result};
use crate::process::run_blocking;
use crate::replica::majority;
use crate::server::Server;
use crate::server::limits::check_limit;
use crate::server_client::ServerClient;
use crate::transfer::chunks_of;
use crate::{Client, ClusterFile, Hash};

/// Each request has its server go through the whole catalog.
const FILES_IN_A_REQUEST: usize = 20_000;

/// Asks which of these records the cluster lacks.
#[derive(Serialize, Deserialize)]
pub(in crate::server) struct OfferRecords(Vec<Name>);

/// Has the cluster merge the records that have these texts, as those of any disk that returns. It fails
/// with [`Kind::MissingFile`] if it has merged all but the sweeps whose queued runs lack their files.
#[derive(Serialize, Deserialize)]
pub(in crate::server) struct MergeRecords(Vec<String>);

/// Has the cluster put on two machines those of these files that it uses. The answer is the ones that it could not.
#[derive(Serialize, Deserialize)]
pub(in crate::server) struct OfferFiles(BTreeSet<Hash>);

impl Call for OfferRecords {
    const PATH: &str = "/api/peer/offer-records";
    const DEADLINE: Duration = LONG_DEADLINE;
    type Reply = Vec<Name>;
}

impl Call for MergeRecords {
    const PATH: &str = "/api/peer/merge";
    const DEADLINE: Duration = LONG_DEADLINE;
    type Reply = ();
}

impl Call for OfferFiles {
    const PATH: &str = "/api/peer/offer-files";
    const DEADLINE: Duration = LONG_DEADLINE;
    type Reply = BTreeSet<Hash>;
}

impl Server {
    /// Returns why this server must end, once the others can do without it. It goes back to work if the list
    /// has it again before that, and so must be polled by the main thread.
    pub(in crate::server) async fn leave_the_cluster(&self) -> Error {
        let (mut lists, mut said) = (self.lists(), None);
        loop {
            let list = lists.borrow_and_update().clone();
            let Err(reason) = list.members.check_has(&self.file) else {
                match self.keep_a_ledger().await {
                    Ok(()) => continue,
                    Err(error) => return error,
                }
            };
            let outcome = tokio::select! {
                outcome = self.try_to_leave(&list) => outcome,
                _ = lists.changed() => continue,
            };
            match outcome {
                Ok(true) => return reason,
                Ok(false) => {}
                Err(error) => {
                    if said.replace(error.message.clone()).as_ref() != Some(&error.message) {
                        tracing::warn!("it must hand its results over before it ends: {error}");
                    }
                }
            }
            self.sleep_unless_the_list_changes(SHARE_EVERY).await;
        }
    }

    /// Until most servers have stored the `list`, a loss of power would leave them waiting for this one.
    /// This one stores it last, so that it begins again if it is killed.
    async fn try_to_leave(&self, list: &Arc<ServerList>) -> Result<bool> {
        let answers =
            self.ask_each(Vec::from_iter(list.members.indices()), &GetPeerStatus {}).await;
        if !PeerStatus::most_have_stored(&list.members, answers.values()) {
            return Ok(false);
        }
        self.hand_over_to(list).await?;
        let (is_latest, list) = (Arc::ptr_eq(list, &self.list()), list.clone());
        if is_latest {
            let leave = move |stored: &mut Stored| {
                stored.keep_list(&list.members)?;
                stored.forget_key()
            };
            _ = self.change_stored(leave).await;
        }
        Ok(is_latest)
    }

    async fn hand_over_to(&self, list: &ServerList) -> Result<()> {
        let Some(key) = self.hand_over_key() else {
            let problem = "its folder has no key for that. Copy `token` from cluster.toml into its \
                           file, and start it again";
            let has_nothing = self.replica().held().is_empty();
            return has_nothing.then_some(()).ok_or(Kind::Unavailable.because(problem));
        };
        self.hand_certificates_to(list).await?;
        let token = list.file.bearer(Some(key));
        let cluster = Client::new(&ClusterFile { token, ..self.file.cluster.with(&list.members) })?;
        let hand_over = |server: ServerClient| async move {
            self.hand_store_to(&server).await?;
            // What the others have stored may be a later list, which has this server again.
            self.share_with(server).await
        };
        cluster.on_any_server(hand_over).await
    }

    /// A restored cluster neither takes up nor overrules a list whose authorities have no endorsements.
    /// A server that waits under such a list therefore hands over what it has without being told to. This
    /// then returns why it must end, unless most servers of its own list are working.
    pub(in crate::server) async fn end_if_not_believed(&self) -> Error {
        let is_caught_up = || self.replica().standing().is_caught_up;
        while !is_caught_up() {
            for server in Vec::from_iter(self.other_servers()) {
                if self.hand_over_unless_believed_by(&server).await.unwrap_or(false) {
                    let members = self.list().members.clone();
                    let statuses = self.statuses_of(&members).await;
                    let working = statuses.iter().filter(|it| it.is_caught_up);
                    if !PeerStatus::most_have_stored(&members, working) && !is_caught_up() {
                        return Kind::Unavailable.because(
                            "the cluster has gone on from before this server was added, and now has \
                             its results. Make a new file with `add-server`, and use an empty folder",
                        );
                    }
                }
            }
            tokio::time::sleep(SHARE_EVERY).await;
        }
        std::future::pending().await
    }

    /// Returns whether it has handed over. It fails unless that `server` has a quorum.
    async fn hand_over_unless_believed_by(&self, server: &ServerClient) -> Result<bool> {
        let theirs = server.call_although_unhealthy(&ShareMembers { known: None }).await?;
        let mut their_file = self.membership.first_file.clone();
        *their_file.authorities() = theirs.authorities.clone();
        if theirs.has(&self.file) || their_file.can_vouch_for(&self.list().members) {
            return Ok(false);
        }
        self.hand_store_to(server).await?;
        // A store may have nothing to offer, and only a server with a quorum answers this.
        server.call(&OfferRecords(Vec::new())).await.map(|_| true)
    }

    /// The `list` has taken in a rival's authorities, but its servers have never heard those of the rival.
    async fn hand_certificates_to(&self, list: &ServerList) -> Result<()> {
        let memory = self.replica().standing().memory.clone();
        let known = memory.certificates.into_iter().chain(memory.handed_certificates).collect();
        let servers = Vec::from_iter(list.members.indices());
        let answers = self.ask_each(servers, &HandCertificates(known)).await;
        let is_known = answers.len() >= majority(list.members.servers.len());
        is_known.then_some(()).ok_or(Kind::Unavailable.because("most servers must answer"))
    }

    /// A sweep that is held back for want of its files delays nothing else.
    async fn hand_store_to(&self, server: &ServerClient) -> Result<()> {
        let held_back = self.hand_records_to(server).await?;
        self.hand_files_to(server).await?;
        held_back.map_or(Ok(()), Err)
    }

    /// A record that cannot be read is left out. The files of a sweep go ahead of its records, since a queued
    /// run fails if no server on the list has them. Returns why some sweep is held back, if one is.
    async fn hand_records_to(&self, server: &ServerClient) -> Result<Option<Error>> {
        let (mut held, mut held_back) = (self.replica().held(), None);
        // A sweep's parts are earlier than its own record, and must arrive first.
        held.sort_by_key(|&Name(_, time, _)| time);
        for names in held.chunks(MAX_RUNS) {
            let lacking = server.call(&OfferRecords(names.to_vec())).await?;
            let texts = self.read_texts(lacking).await?;
            // Another server may have handed a sweep's parts over without their files.
            let mut parts = BTreeSet::new();
            for Sealed { record, .. } in texts.iter().cloned().filter_map(Sealed::parse) {
                parts.extend(record.part().map(|_| record.subject));
                parts.extend(record.submission().into_iter().flat_map(|it| &it.parts));
            }
            let parts = held.iter().copied().filter(|Name(subject, ..)| parts.contains(subject));
            let mut inputs = BTreeSet::new();
            for sealed in
                self.read_texts(parts.collect()).await?.into_iter().filter_map(Sealed::parse)
            {
                inputs.extend(sealed.record.part().into_iter().flat_map(Part::files));
            }
            self.upload_sound_files(server, inputs).await?;
            let longest = texts.iter().map(String::len).max().unwrap_or(1);
            for texts in texts.chunks((MAX_REQUEST_BYTES / 4 / longest).max(1)) {
                match server.call(&MergeRecords(texts.to_vec())).await {
                    Err(error) if error.kind == Kind::MissingFile => held_back = Some(error),
                    merged => merged?,
                }
            }
        }
        Ok(held_back)
    }

    async fn read_texts(&self, names: Vec<Name>) -> Result<Vec<String>> {
        let records = self.store.records.clone();
        let texts = names.into_iter().filter_map(move |it| Some(records.read(it).ok()?.text));
        run_blocking(move || Ok(Vec::from_iter(texts))).await
    }

    /// Uploads those of these `files` of which this server has a sound copy, and returns them.
    async fn upload_sound_files(
        &self,
        server: &ServerClient,
        mut files: BTreeSet<Hash>,
    ) -> Result<BTreeSet<Hash>> {
        let store = self.store.clone();
        let sound = run_blocking(move || {
            files.retain(|&file| store.is_intact(file));
            Ok(files)
        });
        let sound = sound.await?;
        for &file in &sound {
            let chunks = chunks_of(&self.store.path(file)).await?;
            server.upload(file, reqwest::Body::wrap_stream(chunks)).await?;
        }
        Ok(sound)
    }

    /// A file that is damaged is left out.
    async fn hand_files_to(&self, server: &ServerClient) -> Result<()> {
        let store = self.store.clone();
        for files in run_blocking(move || Ok(store.list())).await?.chunks(FILES_IN_A_REQUEST) {
            let wanted = server.call(&OfferFiles(files.iter().copied().collect())).await?;
            let sound = self.upload_sound_files(server, wanted).await?;
            if !sound.is_empty() && !server.call(&OfferFiles(sound)).await?.is_empty() {
                return Err(Kind::Unavailable.because("no second machine takes a copy"));
            }
        }
        Ok(())
    }

    pub(in crate::server) async fn find_lacking_records(
        self: Arc<Self>,
        OfferRecords(mut names): OfferRecords,
    ) -> Result<Vec<Name>> {
        self.read().await?;
        let replica = self.replica();
        names.retain(|&name| !replica.holds(name) || replica.is_unsettled(name));
        Ok(names)
    }

    pub(in crate::server) async fn merge_records(
        self: Arc<Self>,
        MergeRecords(texts): MergeRecords,
    ) -> Result<()> {
        let admit = |text| {
            let sealed = Sealed::parse(text).ok_or(Kind::Invalid.because("that is no record"))?;
            let doubt = "the servers that know whether a result was deleted must answer";
            self.replica().admit(sealed, self.uptime()).ok_or(Kind::Unavailable.because(doubt))
        };
        // All are looked at before any fails, so that one round of questions settles every doubt.
        let records = Vec::from_iter(texts.into_iter().map(admit));
        let records: Vec<_> = records.into_iter().collect::<Result<_>>()?;
        let (sweeps, others): (Vec<_>, _) =
            records.into_iter().partition(|it| it.record.submission().is_some());
        self.write(others).await?;
        let (mut ready, mut held_back) = (Vec::new(), Ok(()));
        for sweep in sweeps {
            match self.secure_files_of(&sweep.record).await {
                Ok(()) => ready.push(sweep),
                Err(error) => held_back = Err(error),
            }
        }
        self.write(ready).await.and(held_back)
    }

    /// Puts the files that a sweep's queued runs need on two machines. A departing server may have the
    /// sweep's `record` while only another has those files, and the runs would fail without them.
    async fn secure_files_of(&self, record: &Record) -> Result<()> {
        let Some(submission) = record.submission() else { return Ok(()) };
        let files = self.replica().catalog.files_awaited_by(submission);
        if files.is_empty() || self.replica().catalog.knows(record.subject, record.id) {
            return Ok(());
        }
        match self.replicate_or_request_upload(files, Some((record.subject, record.id))).await {
            Err(error) if error.kind == Kind::MissingFile => Err(Kind::MissingFile.because(format!(
                "the queued sweep {} lacks a file. Start the other servers that the cluster has gone on \
                 without, or submit the sweep again",
                record.subject.short()
            ))),
            copies => copies.map(drop),
        }
    }

    pub(in crate::server) async fn take_over_certificates(
        self: Arc<Self>,
        HandCertificates(certificates): HandCertificates,
    ) -> Result<()> {
        check_limit("certificates", certificates.len(), MAX_RUNS)?;
        self.replica().note_handed_certificates(&certificates);
        // A server whose disk is full still refuses them for as long as it runs.
        _ = self.keep_memory().await;
        Ok(())
    }

    pub(in crate::server) async fn take_over_files(
        self: Arc<Self>,
        OfferFiles(files): OfferFiles,
    ) -> Result<BTreeSet<Hash>> {
        self.read().await?;
        let files = &files & &self.replica().catalog.files_in_use();
        let (found, mut lacking) = (self.find_copies(&files).await, BTreeSet::new());
        for file in files {
            if !self.is_enough(&found.only_of(&[file].into()))
                && !self.is_enough(&self.place([file].into()).await)
            {
                lacking.insert(file);
            }
        }
        Ok(lacking)
    }
}
