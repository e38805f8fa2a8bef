//! When the messages of GOAL schedules and htsim's connection matrices start.

use fabric_records::{MessageRow, Outcome, Status};

use crate::harness::{Setup, flow, latency_ns};

const NOTICE_NS: u64 = 1000;

fn on_star(text: &str) -> Setup {
    Setup::star(6).load("flows", "file = 'f'").file("f", text.to_owned())
}

/// A schedule with these blocks, whose statements are separated by semicolons.
fn goal(ranks: &[&str]) -> Setup {
    let block = |(rank, body): (usize, &&str)| format!("rank {rank} {{\n{body}\n}}\n");
    let blocks: String = ranks.iter().enumerate().map(block).collect();
    on_star(&format!("num_ranks {}\n{}", ranks.len(), blocks.replace(';', "\n")))
}

fn matrix(flows: &[&str], trigger: &str) -> Setup {
    let (count, flows) = (flows.len(), flows.join("\n"));
    on_star(&format!("Nodes 6\nConnections {count}\nTriggers 1\n{flows}\ntrigger id 1 {trigger}\n"))
}

fn starts(messages: &[MessageRow]) -> Vec<u64> {
    messages.iter().map(|message| message.start_ns.unwrap()).collect()
}

#[test]
fn a_calc_delays_only_the_dependency_that_it_follows() {
    let server = |calc_ns| {
        format!(
            "a: recv 1b from 0; b: recv 1b from 1; c: calc {calc_ns}; d: send 1b to 0
             c requires a; d requires b; d requires c"
        )
    };
    let run = |ns| goal(&["send 1b to 2", "send 1000000b to 2", &server(ns)]).deliver().messages();
    let (short, long) = (run(10_000), run(500_000));
    assert_eq!(short[2].start_ns, short[1].delivered_ns);
    assert_eq!(long[2].start_ns, long[0].delivered_ns.map(|at| at + 500_000));
}

#[test]
fn a_send_has_started_when_it_is_posted_and_ended_when_it_is_acknowledged() {
    let sender = "w: calc 700; a: send 100000b to 1; b: send 1b to 2; c: send 1b to 2
                  a requires w; b irequires a; c requires a";
    let messages = goal(&[sender, "", ""]).deliver().messages();
    assert_eq!(starts(&messages), [700, 700, messages[0].acked_ns.unwrap()]);
}

#[test]
fn calcs_take_turns_on_one_cpu_and_overlap_on_two() {
    let sender = |cpu| {
        format!(
            "a: calc 300; b: calc 500 cpu {cpu}; c: send 1b to 1 cpu 7; d: send 1b to 1 cpu 7
             c irequires b; d requires b"
        )
    };
    assert_eq!(starts(&goal(&[&sender(0), ""]).deliver().messages()), [300, 800]);
    assert_eq!(starts(&goal(&[&sender(1), ""]).deliver().messages()), [0, 500]);
}

#[test]
fn a_receive_takes_the_first_to_arrive_of_those_that_fit() {
    let reply_follows = |receive: &str| {
        let server = format!("r: recv 1b from {receive}; s: send 1b to 0; s requires r");
        let ranks = ["send 1000000b to 2 tag 5", "send 1b to 2 tag 6", &server];
        let messages = goal(&ranks).deliver().messages();
        messages.iter().position(|message| message.delivered_ns == messages[2].start_ns)
    };
    assert_eq!(reply_follows("-1 tag -1"), Some(1));
    assert_eq!(reply_follows("-1 tag 5"), Some(0));
    assert_eq!(reply_follows("0 tag -1"), Some(0));
}

#[test]
fn a_message_that_comes_early_waits_for_its_receive_even_from_the_same_rank() {
    let late = "send 1b to 1; c: calc 90000; a: recv 1b from 0; b: recv 1b from 1; s: send 1b to 0
                a requires c; b requires a; s requires b";
    assert_eq!(starts(&goal(&["send 1b to 1", late]).deliver().messages()), [0, 90_000]);
}

#[test]
fn a_last_calc_counts_in_the_length_of_the_run() {
    let results = goal(&["send 1b to 1; calc 5000000", ""]).deliver();
    assert!(results.summary().simulated_time_ns >= 5_000_000);
}

#[test]
fn a_receive_whose_message_a_wildcard_took_leaves_the_run_incomplete() {
    let greedy = "recv 1b from -1; r: recv 1b from 0; s: send 1b to 0; s requires r";
    let too_late = "c: calc 100000; s: send 1b to 1; s requires c";
    let results = goal(&["send 1b to 1", greedy, too_late]).run();
    assert_eq!(results.summary().status, Status::Incomplete);
    assert_eq!(results.messages()[1].outcome, Outcome::Unfinished);
}

#[test]
fn a_failure_reaches_those_that_wait_for_the_send_or_for_its_receive() {
    let sender = "a: send 1b to 1; b: send 1b to 1; b requires a";
    let receiver = "a: recv 1b from 0; b: send 1b to 0; b requires a";
    let hopeless = goal(&[sender, receiver]).set("topology.delay", "1ms");
    let hopeless = hopeless.set("switch.buffer", "1GB").set("nic.give_up_after", "10us").run();
    assert_eq!(hopeless.summary().status, Status::Finished);
    assert_eq!(hopeless.summary().messages.failed, 3);
    assert!(hopeless.messages()[1..].iter().all(|message| message.start_ns.is_none()));
}

#[test]
fn a_oneshot_fires_at_the_sender_or_at_the_receiver() {
    let run = |when: &str, next: &str| {
        let flows =
            [format!("0->1 start 0 size 9000 {when} 1"), format!("{next} trigger 1 size 1")];
        matrix(&[&flows[0], &flows[1]], "oneshot").deliver().messages()
    };
    let messages = run("recv_done_trigger", "1->2");
    assert_eq!(messages[1].start_ns, messages[0].delivered_ns);
    let messages = run("send_done_trigger", "0->2");
    assert_eq!(messages[1].start_ns, messages[0].acked_ns);
    let messages = run("send_done_trigger", "1->2");
    assert_eq!(messages[1].start_ns, messages[0].acked_ns.map(|at| at + NOTICE_NS + latency_ns(1)));
}

#[test]
fn multishots_and_barriers_count_firings_in_the_order_that_they_happen() {
    let flows = [
        "0->1 start 0 size 3000000 send_done_trigger 1",
        "0->2 start 0 size 10000 send_done_trigger 1",
        "0->3 start 0 size 1000000 send_done_trigger 1",
        "0->4 trigger 1 size 1",
        "0->5 trigger 1 size 1",
    ];
    for (trigger, firings) in [("multishot", [1, 2]), ("barrier count 2", [2, 2])] {
        let messages = matrix(&flows, trigger).deliver().messages();
        assert_eq!(starts(&messages[3..]), firings.map(|id| messages[id].acked_ns.unwrap()));
    }
}

/// The first receive takes rank 1's only message, so the second waits for ever.
fn a_wildcard_takes_the_wrong_message() -> Setup {
    let receiver = "a: recv 8b from -1; b: recv 8b from 1; b requires a";
    goal(&[receiver, "send 8b to 0", "c: calc 100000; s: send 8b to 0; s requires c"])
}

#[test]
fn a_schedule_that_can_never_end_stalls() {
    let results = a_wildcard_takes_the_wrong_message().run();
    assert_eq!(results.summary().reason.as_deref(), Some("stalled"));
    assert_eq!(results.summary().messages.delivered, 2);
    assert!(results.summary().diagnosis[0].contains("such as a receive"));
}

#[test]
fn a_schedule_stalls_even_if_a_bystander_sends_pause_frames_for_ever() {
    let storm = "kind = 'pause_storm', a = 5, at = '0us'";
    let results = a_wildcard_takes_the_wrong_message().load("faults", storm).run();
    assert_eq!(results.summary().reason.as_deref(), Some("stalled"));
}

#[test]
fn hosts_that_only_wait_for_slow_out_of_band_events_about_failures_have_not_stalled() {
    let link = |id: u64| flow(1 + id as u32 % 4, 0, 1000).after(id.checked_sub(1));
    let results = (Setup::star(6).flows((0..8).map(link)))
        .load("faults", "kind = 'crash', a = 0, at = '0us'")
        .set("dependencies.out_of_band_delay", "500ms")
        .run();
    assert_eq!(
        (results.summary().status, results.summary().messages.failed),
        (Status::Finished, 8)
    );
}

#[test]
fn the_nics_of_a_rank_work_side_by_side_and_each_as_fast_as_a_lone_one() {
    let request = |n: u32| {
        format!(
            "w{n}: calc 700 cpu 1{n}; s{n}: send 1000000b to 1 tag {n} cpu {n} nic {n}
             t{n}: send 1b to 1 tag 9 cpu {n} nic {n}; s{n} requires w{n}; t{n} requires s{n}"
        )
    };
    let reply = |n: u32| {
        format!(
            "r{n}: recv 1b from 0 tag {n} cpu {n} nic {n}; s{n}: send 1b to 0 cpu {n} nic {n}
             s{n} requires r{n}"
        )
    };
    let alone = starts(&goal(&[&request(0), &reply(0)]).deliver().messages());
    let both = [request(0) + ";" + &request(1), reply(0) + ";" + &reply(1)];
    let both = starts(&goal(&[&both[0], &both[1]]).deliver().messages());
    assert_eq!(both, [0, 1, 0, 1, 2, 2].map(|message| alone[message]));
}

#[test]
fn a_rank_may_wait_at_one_nic_for_what_happens_at_another() {
    let sender = "a: send 1000b to 1 cpu 1 nic 1; b: send 1b to 1; b requires a";
    let receiver = "r: recv 1b from -1 cpu 1 nic 1; s: send 1b to 0; s requires r";
    let messages = goal(&[sender, receiver]).deliver().messages();
    assert!(messages[1].start_ns > messages[0].acked_ns);
    assert!(messages[2].start_ns > messages[0].delivered_ns);
}

#[test]
fn a_calc_stops_while_its_host_is_down_and_fails_if_that_never_returns() {
    let sender = "a: calc 1000000; b: calc 1000000; c: send 1b to 1; c requires b";
    let setup = goal(&[sender, "recv 1b from 0"]);
    for kind in ["crash", "freeze"] {
        let fault = format!("kind = '{kind}', a = 0, at = '100us'");
        let brief = setup.clone().load("faults", &format!("{fault}, for = '800us'"));
        assert_eq!(starts(&brief.deliver().messages()), [2_800_000]);
    }
    let lasting = setup.load("faults", "kind = 'crash', a = 0, at = '1500us'").run();
    assert_eq!(lasting.summary().status, Status::Finished);
    assert_eq!(lasting.messages()[0].outcome, Outcome::Failed);
}

#[test]
fn a_calc_behind_one_that_never_ends_does_not_run_while_its_host_is_back() {
    let sender = "a: calc 20000000; b: calc 1000000; c: send 1b to 1; c requires b";
    let faults = "[{ kind = 'freeze', a = 0, at = '5ms', for = '50ms' }, { kind = 'crash', a = 0, at = '62ms' }]";
    let results = goal(&[sender, "recv 1b from 0"]).set("faults", faults).run();
    assert_eq!(results.summary().status, Status::Finished);
    assert_eq!(results.messages()[0].outcome, Outcome::Failed);
}
