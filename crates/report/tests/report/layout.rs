use fabric_records::{LoadKind, MessageRow, Outcome};

use crate::folders::*;

/// A read, an all-reduce and a bystander, of which the read's second message is given.
fn mixed_load(scheme: &str, second_reply: MessageRow) -> Folder {
    let bystander = MessageRow { bytes: 1 << 20, ideal_ns: 90_000, ..delivered(9, 0, 99_900) };
    Folder::new(scheme)
        .load(LoadKind::Reads, 0, 1, 2)
        .load(all_reduce(), 2, 1, 1)
        .messages([delivered(0, 0, 12_300), second_reply, delivered(2, 0, 1_230), bystander])
        .with(|run| {
            run.digest = Some("0123456789abcdef".into());
            (run.link_transmissions, run.wall_seconds) = (550_000_000, 45.67);
        })
}

fn tagged(tag: &str, bytes: u64) -> MessageRow {
    MessageRow { tag: tag.into(), bytes, ..delivered(bytes, 0, 900) }
}

#[test]
fn schemes_stand_side_by_side_and_incomplete_ones_are_marked() {
    let finished = mixed_load("dcqcn", delivered(1, 0, 24_600)).filled(1_670, 670);
    let stuck = mixed_load("pfc-only", undelivered(1, 0, Outcome::Unfinished));
    let hpcc = mixed_load("hpcc", delivered(1, 0, 12_300)).backed_off(12_000);
    let comparison = compare([
        finished.paused(HOST, 3_300, 20_000).backed_off(36_000),
        hpcc.clone(),
        hpcc.incomplete("interrupted"),
        stuck.paused(LEAF, 3_300, 96_700).incomplete("deadlock"),
    ]);

    insta::assert_snapshot!(fabric_report::table(&comparison));
}

#[test]
fn rows_that_do_not_apply_are_left_out() {
    let folder = Folder::new("hpcc").with(|run| run.queue_limit_bytes = None);
    insta::assert_snapshot!(fabric_report::table(&compare([
        folder,
        Folder::new("dcqcn").incomplete("interrupted")
    ])));
}

#[test]
fn three_schemes_fit_in_100_columns_whatever_their_names() {
    let long =
        |letter: &str| Folder::new(&letter.repeat(60)).messages([tagged(&"t".repeat(200), 1)]);
    let table = fabric_report::table(&compare(["a", "b", "c"].map(long)));

    assert!(table.lines().all(|line| line.chars().count() <= 100), "{table}");
}

#[test]
fn only_the_tags_with_the_most_bytes_get_a_row() {
    let messages = (1..=9).map(|bytes| tagged(&format!("tag-{bytes}"), bytes));
    let table = fabric_report::table(&compare([Folder::new("a").messages(messages)]));

    assert!(table.contains("tag-4") && !table.contains("tag-3"), "{table}");
    assert!(table.contains("3 more tags"), "{table}");
}

#[test]
fn hostile_names_send_the_terminal_no_commands() {
    let hostile = "<script>\x1b[2J";
    let folder = Folder::new(hostile).messages([tagged(hostile, 1)]).incomplete(hostile);
    let comparison =
        compare([folder
            .with(|run| (run.scenario, run.diagnosis) = (hostile.into(), vec![hostile.into()]))]);

    assert!(
        !(fabric_report::table(&comparison) + &fabric_report::answers(&comparison))
            .contains('\x1b')
    );
}
