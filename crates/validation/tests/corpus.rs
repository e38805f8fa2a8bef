//! The corpus of stored packet runs, and the comparison of the estimates with it.

use std::fs;
use std::path::{Path, PathBuf};

use fabric_validation::fluid::corpus::{Corpus, Work, draw};
use fabric_validation::fluid::render;

const HALL: &str = "schemes = ['dcqcn', 'hpcc']
    topology = { kind = 'star', hosts = 12 }
    switch.latency = '500ns'
    training = [{ ranks = 4, bytes = '1MiB', iterations = 2, compute = '100us' }]
    reads = [{ servers = 4, clients = 1, bytes = '64KiB', count = 4, within = '300us' }]
    [requirements]
    training.iteration_time = 'under 1s'
    bus_bandwidth = 'over 1MB/s'
    read_p99 = 'under 1s'
    paused_share = 'at most 100%'
    overflow = 'none'\n";

fn work(commit: &str) -> Work<'_> {
    Work { commit, threads: 2, on_progress: &|_| {} }
}

fn with_hall() -> (tempfile::TempDir, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("small.toml"), HALL).unwrap();
    let table = folder.path().join("exact-runs.csv");
    (folder, table)
}

fn column(table: &Path, name: &str) -> Vec<String> {
    let mut reader = csv::Reader::from_path(table).unwrap();
    let index = reader.headers().unwrap().iter().position(|it| it == name).unwrap();
    reader.records().map(|row| row.unwrap()[index].to_owned()).collect()
}

#[test]
fn each_half_of_the_corpus_has_three_finished_packet_runs_of_every_scenario() {
    for half in ["first", "second"] {
        let folder =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../../validation/halls").join(half);
        assert_eq!(Corpus::open(&folder).unwrap().missing().unwrap(), [""; 0]);
        let column = |name| column(&folder.join("exact-runs.csv"), name);
        assert_eq!(column("finished"), ["true"; (20 * 2 + 6) * 3]);
        for (scheme, halls) in [("dcqcn", 13), ("hpcc", 11), ("sprayed", 11), ("trimmed", 11)] {
            assert_eq!(column("scheme").iter().filter(|it| *it == scheme).count(), halls * 3);
        }
        assert!(column("digest").iter().all(|it| it.len() == 64));
        for metric in ["dense.iteration_time", "finetune.bus_bandwidth", "loader.read_p99"] {
            assert!(
                column(metric).iter().all(|it| it.parse::<f64>().unwrap().is_normal()),
                "{metric}"
            );
        }
    }
}

#[test]
fn a_set_that_is_drawn_loads_and_replaces_no_file() {
    let folder = tempfile::tempdir().unwrap();
    let kept = folder.path().join("hall-81.toml");
    fs::write(&kept, HALL).unwrap();
    draw(folder.path(), 5).unwrap();
    assert_eq!(fs::read_to_string(kept).unwrap(), HALL);
    assert_eq!(Corpus::open(folder.path()).unwrap().missing().unwrap().len(), 20 * 2 * 3);
}

#[test]
fn only_packet_runs_that_are_missing_or_of_a_changed_file_are_made() {
    let (folder, table) = with_hall();
    let corpus = Corpus::open(folder.path()).unwrap();
    corpus.complete(&work("old")).unwrap();
    assert_eq!(column(&table, "run")[..3], ["499ns", "500ns", "501ns"]);
    let (digests, times) = (column(&table, "digest"), column(&table, "read_p99"));
    assert!(digests[0] != digests[1] && digests[1] != digests[2]);

    let text = fs::read_to_string(&table).unwrap();
    fs::write(&table, Vec::from_iter(text.lines().take(6)).join("\n")).unwrap();
    assert_eq!(corpus.missing().unwrap(), ["small under hpcc (501ns)"]);
    let error = corpus.compare("10%", None, &work("new")).err().unwrap().to_string();
    assert!(error.ends_with("small under hpcc (501ns) is missing"), "{error}");
    corpus.complete(&work("new")).unwrap();
    assert_eq!(column(&table, "commit"), ["old", "old", "old", "old", "old", "new"]);
    assert_eq!((column(&table, "digest"), column(&table, "read_p99")), (digests, times));

    fs::write(folder.path().join("small.toml"), HALL.replace("64KiB", "32KiB")).unwrap();
    assert_eq!(Corpus::open(folder.path()).unwrap().missing().unwrap().len(), 6);
}

#[test]
fn estimates_are_judged_at_the_goals_distances_and_kept_with_their_intervals() {
    let (folder, _) = with_hall();
    let (corpus, kept) = (Corpus::open(folder.path()).unwrap(), folder.path().join("kept.csv"));
    corpus.complete(&work("old")).unwrap();
    let cases = corpus.compare("10%", Some(&kept), &work("old")).unwrap();
    for case in &cases {
        let of = |key: &str| case.figures.iter().find(|it| it.key.to_string() == key).unwrap();
        for (key, expected) in
            [("training.iteration_time", 0.05), ("bus_bandwidth", 0.25), ("read_p99", 0.5)]
        {
            let (figure, &[limit]) = (of(key), of(key).limits()) else { panic!("{key}") };
            assert!(((limit / figure.packets[1].0 - 1.0).abs() - expected).abs() < 1e-9, "{key}");
            assert!(figure.fluid.interval[0] < figure.fluid.interval[1], "{key}");
        }
    }
    let figures = cases.iter().flat_map(|it| &it.figures);
    let timed = figures.filter(|it| it.limits()[0] > 0.5);
    let decided = timed.filter(|it| it.unsure(it.fluid) == 0).count();
    let text = render::text_of_corpus(&cases);
    assert!(text.contains(&format!("  fluid: {decided} of 6,")), "{text}");

    let again = corpus.compare("10%", Some(&kept), &work("new")).unwrap();
    assert_eq!(render::json(&again), render::json(&cases));
    corpus.compare("20%", Some(&kept), &work("new")).unwrap();
    assert_eq!(column(&kept, "commit"), ["old", "new", "new", "old", "new", "new"]);
}

#[test]
fn a_hall_that_the_fluid_engine_refuses_is_named_and_the_others_are_compared() {
    let (folder, _) = with_hall();
    let fault = "[[faults]]\nkind = 'freeze'\na = 'host-0'\nat = '1us'\nfor = '1us'";
    fs::write(folder.path().join("frozen.toml"), format!("{HALL}{fault}")).unwrap();
    let corpus = Corpus::open(folder.path()).unwrap();
    corpus.complete(&work("old")).unwrap();
    let refused = corpus.refused();
    assert_eq!(refused.len(), 2);
    assert!(refused[0].starts_with("frozen under dcqcn: the fluid engine does not"), "{refused:?}");
    let cases = corpus.compare("10%", None, &work("old")).unwrap();
    assert_eq!(Vec::from_iter(cases.iter().map(|it| &it.drawn.toml)), [HALL, HALL]);
}

#[test]
fn a_table_that_cannot_be_read_is_named_and_left_as_it_is() {
    let (folder, table) = with_hall();
    let corpus = Corpus::open(folder.path()).unwrap();
    corpus.complete(&work("old")).unwrap();
    let damaged = fs::read_to_string(&table).unwrap().replacen(",true,", ",yes,", 1);
    for (text, problem) in [
        (damaged.as_str(), "exact-runs.csv:2: the column `finished` cannot hold \"yes\""),
        ("my,own\n1,2\n", "exact-runs.csv:1: a table of runs begins with hall,scheme"),
    ] {
        fs::write(&table, text).unwrap();
        let error = corpus.complete(&work("new")).unwrap_err().to_string();
        assert!(error.contains(problem), "{error}");
        assert_eq!(fs::read_to_string(&table).unwrap(), text);
    }
}
