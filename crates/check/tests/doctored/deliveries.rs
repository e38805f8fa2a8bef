use fabric_records::{Outcome, Status, Summary, Unrecorded};

use crate::records::Records;

fn breaches_after(doctor: impl FnOnce(&mut Records)) -> Vec<&'static str> {
    let mut records = Records::clean();
    doctor(&mut records);
    records.violations(2)
}

#[test]
fn a_duplicate_is_caught() {
    let found = breaches_after(|run| run.deliveries.push(run.deliveries[1].clone()));
    assert_eq!(found, ["duplicate deliveries"]);
}

#[test]
fn a_missing_delivery_is_caught() {
    let found = breaches_after(|run| run.deliveries.truncate(2));
    assert_eq!(found, ["reported delivered but never received"]);
}

#[test]
fn a_missing_delivery_is_not_judged_only_if_its_live_receiver_has_no_rows_for_that_time() {
    let lose = |run: &mut Records, node, until_ns| {
        run.summary.status = Status::Incomplete;
        run.summary.reason = Some(Summary::LIVE.to_owned());
        run.summary.unrecorded.push(Unrecorded { node, from_ns: 0, until_ns });
        run.deliveries.retain(|delivery| delivery.id > 0);
    };
    assert!(breaches_after(|run| lose(run, 1, 9_000)).is_empty());
    let found = [
        breaches_after(|run| lose(run, 1, 8_999)),
        breaches_after(|run| lose(run, 0, 9_000)),
        breaches_after(|run| {
            lose(run, 1, 9_000);
            run.summary.reason = Some(Summary::INTERRUPTED.to_owned());
        }),
        breaches_after(|run| {
            lose(run, 1, 9_000);
            run.messages[0].id = 1 << 63;
        }),
    ];
    assert_eq!(found, [["gaps", "reported delivered but never received"]; 4]);

    // A message has no row at all only if both its ends have lost theirs.
    let mut records = Records::clean();
    records.messages.remove(0);
    lose(&mut records, 1, 9_000);
    assert_eq!(records.violations(2), ["messages numbered out of turn"]);
    lose(&mut records, 0, 9_000);
    assert!(records.keeps(2));
}

#[test]
fn a_gap_is_allowed_only_where_the_message_failed() {
    let mut records = Records::clean();
    records.summary.status = Status::Incomplete;
    records.deliveries.remove(1);
    records.messages[1].outcome = Outcome::Unfinished;
    assert_eq!(records.violations(2), ["gaps"]);

    records.messages[1].outcome = Outcome::Failed;
    assert!(records.keeps(2));

    records.messages.remove(1);
    assert_eq!(records.violations(2), ["messages numbered out of turn"]);
}

#[test]
fn a_message_that_failed_without_any_fault_gets_a_warning() {
    let mut records = Records::clean();
    records.faults.clear();
    assert!(!records.printed().contains("WARNING"));
    records.deliveries.remove(1);
    records.messages[1].outcome = Outcome::Failed;
    assert!(records.printed().contains("WARNING: messages failed although no link or node did"));
}

#[test]
fn a_reordering_is_caught_even_if_both_tables_agree_on_it() {
    let found = breaches_after(|run| {
        run.deliveries[0].at_ns = 5_150;
        run.messages[0].delivered_ns = Some(5_150);
    });
    assert_eq!(found, ["deliveries out of order"]);
}

#[test]
fn the_order_of_the_rows_means_nothing() {
    assert!(breaches_after(|run| run.deliveries.reverse()).is_empty());
    assert!(breaches_after(|run| run.messages.reverse()).is_empty());
    let duplicated = breaches_after(|run| {
        run.deliveries.insert(0, run.deliveries[0].clone());
        run.messages.reverse();
    });
    assert_eq!(duplicated, ["duplicate deliveries"]);
}

#[test]
fn a_delivery_must_match_its_message() {
    let found = [
        breaches_after(|run| run.deliveries[2].host = 0),
        breaches_after(|run| run.deliveries[2].sequence = 1),
        breaches_after(|run| run.deliveries[0].at_ns = 999),
        breaches_after(|run| run.deliveries[2].at_ns = 9_001),
        breaches_after(|run| run.deliveries[2].at_ns += 1),
        breaches_after(|run| run.messages.truncate(2)),
    ];
    let expected = [
        "deliveries to the wrong host",
        "deliveries under another connection or sequence",
        "deliveries before the start",
        "deliveries after the acknowledgement",
        "deliveries at another time than reported",
        "deliveries of unknown messages",
    ];
    assert_eq!(found.concat(), expected);
}

#[test]
fn a_finished_run_has_no_unfinished_message() {
    let found = breaches_after(|run| run.messages[2].outcome = Outcome::Unfinished);
    assert_eq!(found, ["unfinished messages in a finished run"]);
}

#[test]
fn a_message_listed_twice_is_caught_each_time() {
    let mut records = Records::clean();
    records.messages.extend(vec![records.messages[0].clone(); 2]);
    assert!(records.printed().contains("messages listed twice: 2"));
    assert_eq!(records.violations(2), ["messages listed twice"]);
}

#[test]
fn many_things_may_happen_in_one_nanosecond() {
    let found = breaches_after(|run| {
        run.deliveries.iter_mut().for_each(|delivery| delivery.at_ns = 1_000);
        for message in &mut run.messages {
            (message.delivered_ns, message.acked_ns) = (Some(1_000), Some(1_000));
        }
    });
    assert!(found.is_empty(), "{found:?}");
}

#[test]
fn messages_still_on_their_way_when_a_run_stops_leave_no_gap() {
    let found = breaches_after(|run| {
        run.summary.status = Status::Incomplete;
        run.deliveries.truncate(1);
        run.messages[1..].iter_mut().for_each(|message| message.outcome = Outcome::Unfinished);
    });
    assert!(found.is_empty(), "{found:?}");
}

#[test]
fn a_failed_message_may_not_have_the_number_of_one_that_was_delivered() {
    let found = breaches_after(|run| {
        run.deliveries.pop();
        (run.messages[2].outcome, run.messages[2].sequence) = (Outcome::Failed, Some(1));
    });
    assert_eq!(found, ["messages numbered out of turn"]);
}
