use crate::folders::*;

fn run() -> Folder {
    Folder::new("cc")
}

/// Everything under the question.
fn answer<const N: usize>(seeds: [Folder; N]) -> String {
    fabric_report::answers(&compare(seeds)).split_once("\n\ncc: ").unwrap().1.to_owned()
}

#[test]
fn a_quiet_fabric_needs_neither_pauses_nor_back_offs() {
    assert_eq!(
        answer([run()]),
        "No queue overflowed. No port was paused, and no sender backed off."
    );
}

#[test]
fn senders_back_off_and_no_pause_follows() {
    assert_eq!(
        answer([run().backed_off(12_000)]),
        "No queue overflowed. Senders backed off, first at 12 µs, and no pauses were needed."
    );
}

/// Eight messages that start together for the host, of which the first is the one that backs off.
fn incast_at(start_ns: u64) -> Folder {
    run().messages((0..8).map(|id| delivered(id, start_ns, 90_000)))
}

#[test]
fn an_incasts_times_are_counted_from_its_own_start() {
    assert_eq!(
        answer([incast_at(10_000).filled(11_670, 670).backed_off(46_000)]),
        "No queue overflowed. 1 queue reached its 2 MB limit. Senders did not back off in time in \
         the incast: 0 of its 8 senders had backed off before the queue filled. Counted from its \
         start (to host-0, 10 µs into the run): queue full at 1.67 µs and first back-off at 36 µs."
    );
}

#[test]
fn a_back_off_is_not_set_against_a_pause_that_may_be_of_other_traffic() {
    assert_eq!(
        answer([run().backed_off(2_000).paused(LEAF, 7_000, 5_000)]),
        "No queue overflowed. A port was paused for 5 µs."
    );
}

#[test]
fn pauses_are_not_said_to_have_held_a_queue_that_overflowed() {
    let folder = run().filled(1_000, 800).filled(2_000, 600).paused(HOST, 3_000, 5_000);
    assert_eq!(
        answer([folder.with(|run| run.drops.overflow = 1_500)]),
        "Overflow dropped 1,500 lossless packets. 2 queues reached their 2 MB limit. \
         No sender backed off. A port was paused for 5 µs."
    );
}

#[test]
fn a_lossy_queue_that_drops_is_no_success_for_want_of_pauses() {
    assert_eq!(
        answer([run().backed_off(4_000).with(|run| (run.drops.lossy, run.drops.ttl) = (1, 2))]),
        "No lossless queue overflowed, but full lossy queues dropped 1 packet. No port was paused. \
         Causes other than overflow dropped 2 packets."
    );
}

#[test]
fn a_pause_storm_is_not_blamed_on_the_scheme() {
    let answer = answer([run().paused(LEAF, 0, 1_000).with(|run| run.watchdog.storms = 1)]);
    assert!(answer.ends_with("µs. That includes 1 pause storm, which no sender can prevent."));
}

#[test]
fn a_deadlocked_run_answers_for_its_time_only_and_says_what_waits() {
    let folder =
        run().incomplete("deadlock").with(|run| run.diagnosis = vec!["7 waits on 8".into()]);
    assert_eq!(
        answer([folder]),
        "The run is incomplete (deadlock), so this covers only its first 100 µs. No queue \
         overflowed. No port was paused, and no sender backed off.\n\n\
         cc, seed 1, is incomplete (deadlock).\n  7 waits on 8"
    );
}

#[test]
fn a_run_without_records_gets_no_answer() {
    let mut lost_its_nodes = run().incomplete("a process died");
    lost_its_nodes.nodes.clear();

    assert!(answer([run().incomplete("interrupted")]).starts_with("No answer"));
    assert!(answer([lost_its_nodes]).starts_with("No answer"));
}

#[test]
fn one_seeds_back_off_is_not_set_against_another_seeds_pause() {
    let late = run().paused(HOST, 5_000, 1_000).backed_off(9_000).with(|run| run.seed = 2);
    assert_eq!(
        answer([run().backed_off(1_000), late]),
        "Of 2 seeds with records, a queue overflowed in 0 and ports were paused in 1. The worst \
         was seed 2. No queue overflowed. A port was paused for 1 µs."
    );
}

#[test]
fn results_on_one_machine_are_said_not_to_be_saved() {
    let unsaved = run().with(|run| run.saved = false);

    assert!(
        answer([unsaved.clone()])
            .contains("\nThe results are on one machine's disk, but not saved")
    );
    assert!(
        answer([unsaved, run()])
            .contains("\nSome results are on one machine's disk, but not saved")
    );
}
