//! What is refused in connection matrices and GOAL schedules. The engine's tests run them.

use fabric_scenario::{Error, Request, Scenario};
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::{Folder, SMALL, assert_refused, first_run, request};

pub const MATRIX: &str = "# three nodes, three triggers
Nodes 3
Connections 4
Triggers 3
0->1 id 11 start 0 size 100 send_done_trigger 1 recv_done_trigger 3
1->2 id 12 trigger 1 size 100 recv_done_trigger 2
2->0 size 100 trigger 2 send_done_trigger 3
0->2 id 14 trigger 3 size 100
trigger id 1 oneshot
trigger id 2 multishot
trigger id 3 barrier count 2
";

pub const GOAL: &str = "num_ranks 2 // a request, and its reply
rank 0 {
a: send 8b to 1 tag 4 cpu 0 nic 0
b: recv 8b from -1 tag -1
b irequires a
}
rank 1 { /* the
  server */
a: recv 8b from 0 tag 4
c:calc 100 cpu 1
b: send 8b to 0
c requires a
b requires c }
";

/// Runs the file `f` on eight hosts.
fn import(text: &str, sets: &[&str]) -> Result<Scenario, Error> {
    let folder = Folder::new();
    let flows = Some(folder.write("f", text));
    Scenario::load(&Request { flows, ..request(folder.write("s.toml", SMALL), sets) })
}

#[test]
fn a_matrix_keeps_its_ids_and_its_nodes_go_on_the_listed_hosts() {
    let run = first_run(import(MATRIX, &["flows.hosts=7,2-3"]));
    let flows = run.flows.iter().map(|it| (it.message.id.0, it.src.0, it.message.dst.0));
    assert_eq!(Vec::from_iter(flows), [(11, 7, 2), (12, 2, 3), (15, 3, 7), (14, 7, 3)]);

    assert_refused(import(MATRIX, &["flows.hosts=0-1"]), "f:6", "only 2 hosts");
    assert_refused(import(GOAL, &["flows.hosts=1,1"]), "flows.hosts=1,1", "twice");
    assert_refused(import("0\n", &["flows.hosts=0-1"]), "flows.hosts=0-1", "applies only");
}

#[test]
fn a_start_other_than_zero_needs_its_unit() {
    let late = MATRIX.replace("start 0", "start 2.5");
    assert_refused(import(&late, &[]), "f:5", "--set flows.start_unit=");
    let run = first_run(import(&late, &["flows.start_unit=us"]));
    assert_eq!(run.flows[0].delay.as_nanos(), 2500);
}

#[test]
fn a_mistake_in_a_matrix_gets_its_line() {
    for (right, wrong, place, words) in [
        ("1->2", "1->3", "f:6", "not among the 3"),
        ("1->2", "1->1", "f:6", "to itself"),
        ("id 12", "id 11", "f:6", "duplicate id"),
        ("id 14", "sise 14", "f:8", "did you mean `size`"),
        ("14 trigger 3", "14 trigger 9", "f:8", "not declared"),
        ("14 trigger 3", "14", "f:8", "no `start` or `trigger`"),
        ("count 2", "count 3", "f:11", "fires 2 times"),
        ("barrier count 2", "oneshot", "f:11", "would fire 2 times"),
        ("start 0", "trigger 3", "f:9", "cycle"),
        ("Connections 4", "Connections 5", "f:11", "truncated"),
        ("# three", "Failures 1\nfailure switch_type AGG\n#", "f:2", "topology file"),
    ] {
        assert_refused(import(&MATRIX.replace(right, wrong), &[]), place, words);
    }
}

#[test]
fn a_mistake_in_a_schedule_gets_its_line() {
    for (right, wrong, place, words) in [
        ("to 1", "to 2", "f:3", "not among the 2"),
        ("send 8b to 1", "send 8 to 1", "f:3", "`8b`"),
        ("irequires a", "irequires z", "f:5", "label of this rank"),
        ("b irequires a", "a requires b", "f:3", "cycle"),
        ("rank 1", "rank 0", "f:7", "two blocks"),
        ("*/", "", "f:7", "not a GOAL statement"),
        ("0 tag 4", "0 tag 5", "f:9", "no send is left"),
        ("c:calc", "a:calc", "f:10", "two operations"),
        ("calc 100", "calc 9999999999999999", "f:10", "too large"),
        ("num_ranks 2", "num_ranks 3", "f:13", "no block for rank 2"),
    ] {
        assert_refused(import(&GOAL.replace(right, wrong), &[]), place, words);
    }
}

#[test]
fn a_file_cut_anywhere_is_refused_with_a_line() {
    for text in [MATRIX, GOAL] {
        import(text, &[]).unwrap();
        for length in 0..text.trim_end().len() {
            let error = import(&text[..length], &[]).unwrap_err().to_string();
            assert!(error.contains("/f:"), "{error}");
        }
    }
}

const WORDS: &str = "0 1 2 -1 4294967295 18446744073709551615 8b 0->0 -> { } : /* */ // # é a b \
                     rank send recv calc requires trigger id count barrier multishot start";

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn swapped_words_give_a_run_or_a_line_and_never_a_panic(
        text in select(&[MATRIX, GOAL]),
        swaps in prop::collection::vec(
            (any::<Index>(), select(Vec::from_iter(WORDS.split(' ').chain(["", "\n"])))),
            1..4,
        ),
    ) {
        let spaced = text.replace('\n', " \n ");
        let mut words: Vec<_> = spaced.split(' ').collect();
        swaps.into_iter().for_each(|(at, word)| *at.get_mut(&mut words) = word);
        match import(&words.join(" "), &[]) {
            Err(error) => prop_assert!(error.to_string().contains("/f:"), "{error}"),
            scenario => drop(first_run(scenario)),
        }
    }
}

#[test]
fn a_flow_that_never_ends_in_htsim_is_refused() {
    let endless = "Nodes 2\nConnections 1\n0->1 start 0 size 0\n";
    assert_refused(import(endless, &[]), "f:3", "never ends");
}

const TWO_NICS: &str = "num_ranks 2
rank 0 {\nsend 8b to 1 nic 0\nsend 8b to 1 cpu 1 nic 1\n}
rank 1 {\nsend 8b to 0 nic 1\n}
";

fn ends_of_flows(scenario: Result<Scenario, Error>) -> Vec<(u32, u32)> {
    first_run(scenario).flows.iter().map(|it| (it.src.0, it.message.dst.0)).collect()
}

#[test]
fn each_nic_of_a_rank_has_a_host_unless_the_scenario_lets_them_share_one() {
    assert_eq!(ends_of_flows(import(TWO_NICS, &[])), [(0, 2), (1, 3), (3, 1)]);
    let spread = import(TWO_NICS, &["flows.hosts_per_rank=4"]);
    assert_eq!(ends_of_flows(spread), [(0, 4), (1, 5), (5, 1)]);
    let shared = import(TWO_NICS, &["flows.hosts_per_rank=1"]);
    assert_eq!(ends_of_flows(shared), [(0, 1), (0, 1), (1, 0)]);

    assert_refused(import(TWO_NICS, &["flows.hosts=0-2"]), "f:3", "`flows.hosts_per_rank` to 1");
    assert_refused(import(MATRIX, &["flows.hosts_per_rank=2"]), "rank=2", "applies only");
}

#[test]
fn a_resolved_scenario_without_hosts_per_rank_keeps_each_rank_on_one_host() {
    let scenario = import(TWO_NICS, &[]).unwrap();
    let (resolved, folder) = (scenario.resolved(&scenario.labels()[0], 1), Folder::new());
    folder.write(&resolved.files[0].0, TWO_NICS);
    assert_eq!(ends_of_flows(folder.load(&resolved.toml, &[]))[1], (1, 3));
    let earlier = resolved.toml.replace("hosts_per_rank = 2\n", "");
    assert_eq!(ends_of_flows(folder.load(&earlier, &[]))[1], (0, 1));
}

#[test]
fn receives_are_refused_only_if_no_order_of_matching_serves_them_all() {
    let schedule = |receives: &[&str]| {
        let senders = "rank 0 { a: send 8b to 2 tag 1 }\nrank 1 { a: send 8b to 2 tag 2 }";
        let lines =
            receives.iter().enumerate().map(|(at, it)| format!("r{at}: recv 8b from {it}\n"));
        import(&format!("num_ranks 3\n{senders}\nrank 2 {{\n{}}}\n", String::from_iter(lines)), &[])
    };
    for receives in [["-1 tag -1", "0 tag 1"], ["-1 tag -1", "-1 tag 1"], ["0 tag -1", "-1 tag 2"]]
    {
        schedule(&receives).unwrap();
    }
    assert_refused(schedule(&["0 tag 1", "-1 tag 1"]), "f:6", "no send is left");
    for receives in [&["0 tag -1", "-1 tag 1"][..], &["0 tag -1", "-1 tag 2", "-1 tag -1"]] {
        assert!(schedule(receives).unwrap_err().to_string().contains("no send is left"));
    }
}
