use super::*;
use crate::error::Kind;
use crate::replica::{Boot, Disk, Memory, Replica, Standing};

/// One history of a cluster: its catalog, and every record that it has made.
#[derive(Default)]
struct History {
    catalog: Catalog,
    records: Vec<Sealed>,
}

fn hash(name: &str) -> Hash {
    Hash::of(name.as_bytes())
}

fn part(run: &str) -> Sealed {
    let (scheme, varied, inputs) = Default::default();
    let runs =
        vec![PlannedRun { key: hash(run), scheme, seed: 1, varied, inputs, needs_tables: true }];
    Part { jobs: None, runs }.seal(hash(&format!("the part of {run}")))
}

fn sweep(name: &str, runs: usize) -> Sweep {
    let (id, owner, submitted) = (hash(name), "ann".into(), Timestamp::now());
    Sweep {
        id,
        name: name.into(),
        owner,
        submitted,
        runs,
        outline: id,
        is_cancelled: false,
        is_interactive: false,
        settings: String::new(),
    }
}

fn run(name: &str, state: State) -> RunRecord {
    let inputs = [("flows.csv".into(), hash(&format!("the flows of {name}")))].into();
    RunRecord { state, inputs, ..RunRecord::new(hash(name), name, "hpcc", 1, "ann") }
}

impl History {
    fn of(records: impl IntoIterator<Item = Sealed>) -> Self {
        let mut history = Self::default();
        history.catalog.boots.heard.insert(0, RequestId(0));
        records.into_iter().for_each(|sealed| history.add(sealed));
        history
    }

    fn add(&mut self, sealed: Sealed) {
        if self.records.iter().all(|it| it.name != sealed.name) {
            self.catalog.insert(sealed.name, sealed.record.clone());
            self.records.push(sealed);
        }
    }

    fn fork(&self) -> Self {
        Self::of(self.records.clone())
    }

    /// The servers start again from these disks, with a boot that no other history has seen.
    fn restored(&self) -> Self {
        let mut history = self.fork();
        history.catalog.boots.earlier = self.catalog.boots.heard.values().copied().collect();
        history.catalog.boots.heard.insert(0, RequestId::default());
        history
    }

    fn overridden(&self) -> Self {
        let mut history = self.restored();
        history.add(history.catalog.go_on_without_some_disks(0, Timestamp::now()));
        history
    }

    /// Has the latest submission of `sweep` reuse a run's result, if it has one.
    fn renew(&mut self, sweep: &str, name: &str) {
        let Some(submission) = self.catalog.sweep(hash(sweep)).map(|it| it.id) else { return };
        if let Some(record) = self.catalog.renew(submission, &run(name, State::Finished)) {
            self.add(record);
        }
        assert!(!self.catalog.is_due_for_renewal(hash(name), submission));
    }

    fn merge(&mut self, other: Self) {
        other.records.into_iter().for_each(|sealed| self.add(sealed));
    }

    fn submit(&mut self, name: &str, runs: &[&str]) {
        runs.iter().for_each(|run| self.add(part(run)));
        let (sweep, parts) = (sweep(name, runs.len()), runs.iter().map(|run| part(run).name.0));
        self.add(
            self.catalog.submit(RequestId::default(), sweep, parts.collect(), AsOf::NOW).unwrap(),
        );
    }

    fn cancel(&mut self, name: &str) {
        if let Ok(Some(record)) = self.catalog.cancel(hash(name), AsOf::NOW) {
            self.add(record);
        }
    }

    fn end(&mut self, name: &str, state: State) {
        self.add(self.catalog.end(RequestId::default(), &run(name, state)));
    }

    fn delete(&mut self, name: &str) {
        if let Ok(Some(record)) =
            self.catalog.delete(RequestId::default(), hash(name), None, AsOf::NOW)
        {
            self.add(record);
        }
    }

    fn state(&self, name: &str) -> Option<State> {
        Some(self.catalog.run(hash(name))?.listing.state)
    }

    fn state_in(&self, sweep: &str, run: &str) -> Option<State> {
        Some(self.catalog.state_in(self.catalog.sweep(hash(sweep))?, hash(run)))
    }
}

#[test]
fn a_sweep_is_refused_unless_its_parts_hold_all_of_its_runs() {
    let history = History::of([part("a")]);
    let submit = |parts: &[&str]| {
        let parts = parts.iter().map(|run| part(run).name.0).collect();
        history
            .catalog
            .submit(RequestId::default(), sweep("s", 2), parts, AsOf::NOW)
            .unwrap_err()
            .kind
    };
    assert_eq!([submit(&["a"]), submit(&["a", "b"])], [Kind::Invalid, Kind::MissingFile]);
    assert_eq!(history.state("a"), None);
}

#[test]
fn a_sweep_asks_for_no_run_until_its_last_part_has_arrived() {
    let mut whole = History::default();
    whole.submit("s", &["a", "b"]);
    let mut half =
        History::of(whole.records.iter().filter(|it| it.name != part("b").name).cloned());
    assert!(half.catalog.is_partial(hash("s")) && half.state("a").is_none());
    half.add(part("b"));
    assert_eq!([half.state("a"), half.state("b")], [Some(State::Queued); 2]);
}

#[test]
fn a_run_is_wanted_while_any_sweep_waits_for_it() {
    let mut history = History::default();
    ["first", "second"].iter().for_each(|name| history.submit(name, &["a"]));
    history.cancel("first");
    assert_eq!(history.state("a"), Some(State::Queued));
    assert_eq!(history.state_in("first", "a"), Some(State::Cancelled));
    history.cancel("second");
    assert_eq!(history.state("a"), Some(State::Cancelled));
}

#[test]
fn a_run_that_failed_or_was_deleted_is_wanted_again_only_by_a_later_submission() {
    let mut history = History::default();
    history.submit("s", &["failed", "deleted"]);
    history.end("failed", State::Failed);
    history.end("deleted", State::Finished);
    history.delete("deleted");
    history.cancel("s");
    assert_eq!([history.state("failed"), history.state("deleted")], [Some(State::Failed), None]);
    assert_eq!(history.state_in("s", "deleted"), Some(State::Deleted));

    history.submit("s", &["failed", "deleted"]);
    assert_eq!([history.state("failed"), history.state("deleted")], [Some(State::Queued); 2]);
}

#[test]
fn an_unconfirmed_result_that_turns_up_neither_replaces_the_confirmed_one_nor_outlives_its_deletion()
 {
    for is_deleted in [false, true] {
        let mut history = History::of([]);
        history.submit("s", &["a"]);
        let mut away = history.fork();
        away.end("a", State::Incomplete);
        history.submit("other", &["b"]);
        history.end("a", State::Finished);
        if is_deleted {
            history.delete("a");
        }
        history.merge(away);
        assert_eq!(history.state("a"), (!is_deleted).then_some(State::Finished));
    }
}

#[test]
fn the_deletion_of_a_cancelled_run_spares_a_result_that_it_had_not_seen() {
    let mut history = History::default();
    history.submit("s", &["a"]);
    let mut away = history.fork();
    away.cancel("s");
    away.delete("a");
    history.end("a", State::Finished);
    history.merge(away);
    assert_eq!(history.state("a"), Some(State::Finished));
}

#[test]
fn a_deletion_spares_a_result_that_was_made_for_the_same_submission_on_restored_disks() {
    for go_on in [History::restored, History::overridden] {
        let mut away = History::of([]);
        away.submit("s", &["a"]);
        let mut history = go_on(&away);
        away.end("a", State::Finished);
        away.delete("a");
        history.end("a", State::Finished);
        history.merge(away);
        assert_eq!(history.state("a"), Some(State::Finished));
    }
}

#[test]
fn a_deletion_takes_a_result_on_a_disk_that_was_given_up_but_none_from_a_boot_that_it_never_saw() {
    for is_restored in [false, true] {
        let backup = History::of([]);
        let mut away = if is_restored { backup.restored() } else { backup.fork() };
        away.end("a", State::Finished);
        let mut history = backup.overridden();
        history.end("a", State::Finished);
        history.delete("a");
        history.merge(away);
        assert_eq!(history.state("a"), is_restored.then_some(State::Finished));
    }
}

#[test]
fn a_reused_result_outlives_a_deletion_that_did_not_know_of_the_reuse() {
    // A fork keeps the boots, as a rollback with memory does.
    for go_on in [History::restored, History::overridden, History::fork] {
        let mut other = History::of([]);
        other.end("a", State::Finished);
        let mut history = go_on(&other);
        other.submit("later", &["b"]);
        other.delete("a");
        history.submit("s", &["a"]);
        history.renew("s", "a");
        history.merge(other);
        assert_eq!(history.state("a"), Some(State::Finished));
    }
}

#[test]
fn a_renewal_that_crosses_a_deletion_outlives_it_exactly_if_the_files_have_been_kept() {
    for knows_of_sweep in [false, true] {
        let mut history = History::of([]);
        history.end("a", State::Finished);
        let before = history.restored();
        history.submit("s", &["a"]);
        let mut deleter = if knows_of_sweep { history.restored() } else { before };
        let mut renewer = history.restored();
        renewer.renew("s", "a");
        deleter.delete("a");

        history.merge(deleter);
        assert_eq!(history.catalog.released_files().is_empty(), !knows_of_sweep);
        history.merge(renewer);
        assert_eq!(history.state("a"), (!knows_of_sweep).then_some(State::Finished));
    }
}

#[test]
fn a_deletion_spares_a_result_that_was_made_again_after_a_rollback_with_memory() {
    let mut later = History::of([]);
    later.submit("s", &["a"]);
    let mut history = later.fork();
    later.end("a", State::Finished);
    later.delete("a");

    let deleted_at = later.records.last().unwrap().record.deleted_at.unwrap();
    let mut again = run("a", State::Queued);
    let id = crate::AttemptId { worker: crate::WorkerId(1), claim: 0, run: again.key };
    again.begin(id, &Default::default(), deleted_at);
    again.interrupt(id, crate::Cause::Committed, "");
    again.attempts[0].ending.as_mut().unwrap().at = deleted_at + SignedDuration::from_secs(1);
    again.state = State::Finished;
    history.add(history.catalog.end(RequestId::default(), &again));
    history.merge(later);
    assert_eq!(history.state("a"), Some(State::Finished));
}

#[test]
fn any_order_of_the_records_of_parted_histories_gives_one_catalog() {
    const RUNS: [&str; 3] = ["a", "b", "c"];
    for seed in 0..2000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut sides = [History::of([]), History::of([])];
        for _ in 0..30 {
            let (side, run, is_first) = (rng.usize(..2), RUNS[rng.usize(..3)], rng.bool());
            let (name, runs) = if is_first { ("s", &RUNS[..2]) } else { ("t", &RUNS[1..]) };
            let other = sides[1 - side].fork();
            match (rng.u8(..11), &mut sides[side]) {
                (0 | 1, history) => history.submit(name, runs),
                (2, history) => history.cancel(name),
                (3, history) => history.end(run, State::Failed),
                (4, history) => history.end(run, State::Finished),
                (5 | 6, history) => history.delete(run),
                (7, history) => *history = history.restored(),
                (8, history) => *history = history.overridden(),
                (9, history) => history.renew(name, run),
                (_, history) => history.merge(other),
            }
        }
        let [mut all, other] = sides;
        all.merge(other);
        let mut shuffled = all.records.clone();
        rng.shuffle(&mut shuffled);
        let view = |history: &History| {
            RUNS.map(|run| {
                let entry = history.catalog.run(hash(run));
                let entry = entry.map(|it| (it.listing.clone(), it.record, it.wanted_by.clone()));
                (entry, history.state_in("s", run), history.state_in("t", run))
            })
        };
        assert_eq!(view(&History::of(shuffled)), view(&all), "seed {seed}");
    }
}

#[test]
fn asking_for_a_run_again_does_not_make_it_look_new() {
    for again in ["s", "another"] {
        let mut history = History::default();
        history.submit("s", &["a"]);
        let first = history.catalog.time();
        history.cancel("s");
        history.submit(again, &["a"]);
        assert!(history.catalog.wanted(hash("a")).unwrap().first_asked_at <= first);
    }
}

#[test]
fn a_run_has_another_version_as_soon_as_a_sweep_has_asked_for_it() {
    let mut history = History::default();
    history.end("a", State::Finished);
    let before = history.catalog.version(hash("a"));
    history.submit("s", &["a"]);
    assert_ne!(history.catalog.version(hash("a")), before);
}

#[test]
fn a_running_server_keeps_a_result_that_was_made_after_a_rollback_with_memory_and_clocks() {
    let (mut later, attempt) = (History::of([]), RequestId::default());
    later.submit("s", &["a"]);
    let mut history = later.fork();
    later.add(later.catalog.commit(attempt, &run("a", State::Finished)));
    let mut knows_both = later.fork();
    later.delete("a");
    let deletion = later.records.last().unwrap().record.clone();

    let again = RunRecord { inputs: Default::default(), ..run("a", State::Finished) };
    let again = history.catalog.commit(attempt, &again);
    history.add(again.clone());
    knows_both.add(again.clone());
    assert_eq!(knows_both.catalog.results_to_keep_from(&deletion), []);
    assert_eq!(history.catalog.results_to_keep_from(&deletion), [again.name]);
    let sealed = later.records.last().unwrap();
    assert_eq!(kept_after_a_restart([&[&again], &[&again], &[sealed]], sealed), [again.name]);
    assert_eq!(kept_after_a_restart([&[&again], &[sealed, &again], &[sealed]], sealed), []);

    history.add(again.confirmed());
    history.merge(later);
    assert_eq!(history.state("a"), Some(State::Finished));
    history.delete("a");
    assert_eq!(history.state("a"), None);
}

/// Starts three servers with these `stores`, and returns what the first keeps from the `deletion`. It must
/// put that off for as long as the second stalls.
fn kept_after_a_restart(stores: [&[&Sealed]; 3], deletion: &Sealed) -> Vec<Name> {
    let mut servers = [0, 1, 2].map(|index| {
        let (boot, machine) = (Boot(index as u64 + 1), index.to_string());
        let own = Standing::new(boot, "build", &machine, Disk::Unverified, Memory::default());
        let records = stores[index].iter().map(|it| (it.name, it.record.clone()));
        Replica::open(index, [0, 1, 2].into(), own, records)
    });
    let mut admits_after = |peers: &[usize], second| {
        let now = std::time::Duration::from_secs(second);
        for &peer in peers {
            let (question, _) = servers[0].question(peer);
            let answer = servers[peer].answer(&question);
            servers[0].receive(peer, &question, &answer, now);
        }
        servers[0].admit(deletion.clone(), now).is_some()
    };
    assert!(!admits_after(&[1, 2], 1));
    assert!(!admits_after(&[2], 2));
    assert!(!admits_after(&[2], 1000));
    assert!(admits_after(&[1], 1001));
    servers[0].catalog.results_to_keep_from(&deletion.record)
}

/// Checks the files of the records of the run `a` that count, whichever of the `records` arrives first.
fn assert_live_files(records: &[Sealed], expected: &[&str]) {
    for turn in 0..records.len() {
        let mut records = records.to_vec();
        records.rotate_left(turn);
        let files = History::of(records).catalog.files_of(hash("a"));
        assert_eq!(files, expected.iter().map(|it| hash(it)).collect());
    }
}

fn with_file(name: &str) -> RunRecord {
    RunRecord { inputs: [("file".into(), hash(name))].into(), ..run("a", State::Finished) }
}

#[test]
fn a_save_that_has_seen_one_try_of_another_keeps_what_the_other_try_had_merged() {
    let save = |history: &mut History, id, file| {
        history.add(history.catalog.save(RequestId(id), &with_file(file), AsOf::NOW).unwrap());
    };
    let (mut one, mut other) = (History::of([]), History::of([]));
    save(&mut other, 1, "second");
    save(&mut other, 2, "first and second");
    save(&mut one, 2, "first");
    (0..3).for_each(|_| one.end("b", State::Failed));
    save(&mut one, 3, "first and third");
    one.merge(other);
    assert_live_files(&one.records, &["first and second", "first and third"]);

    save(&mut one, 4, "all");
    assert_live_files(&one.records, &["all"]);
}

#[test]
fn two_ledgers_that_commit_one_run_keep_both_results_until_it_is_deleted() {
    let mut one = History::of([]);
    one.submit("sweep", &["a"]);
    let mut other = one.fork();
    one.add(one.catalog.commit(RequestId(1), &with_file("one")));
    other.add(other.catalog.commit(RequestId(2), &with_file("other")));
    let before = one.fork();
    one.merge(other.fork());
    other.merge(before);
    assert_live_files(&one.records, &["one", "other"]);
    let shown = |history: &History| history.catalog.run(hash("a")).unwrap().record;
    assert_eq!(shown(&one), shown(&other));
    assert!(one.catalog.released_files().is_empty());

    one.delete("a");
    assert_live_files(&one.records, &[]);
}
