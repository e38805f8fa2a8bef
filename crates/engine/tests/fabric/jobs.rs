//! Whole jobs on a whole fabric: how long an iteration takes, and what the records say of it.

use fabric_records::{OperationKind, OperationRow, Outcome, Status};

use crate::harness::{Results, Setup, assert_within};

/// Hosts 0 to 3 train a model of 8 layers. A layer takes 1 ms forward and 2 ms backward.
fn training(parameters: &str, keys: &str) -> Setup {
    let model = format!("{{ parameters = {parameters}, layers = 8, hidden = 8, sequence = 8 }}");
    let job = format!("ranks = '0-3', model = {model}, compute.forward = '1ms', {keys}");
    Setup::star(6).load("jobs", &job)
}

fn end_us(results: &Results) -> u64 {
    let operations = results.rows::<OperationRow>();
    operations.iter().map(|row| row.ended_ns.expect("it ended")).max().unwrap() / 1_000
}

#[test]
fn a_pipeline_idles_for_one_micro_batch_for_each_further_stage() {
    for batches in [1, 2, 4, 9] {
        let keys = format!("parallelism = {{ pipeline = 4, micro_batches = {batches} }}");
        let computing_us = (batches + 3) * 6_000;
        let took_us = end_us(&training("1e3", &keys).deliver());
        assert_within(took_us, computing_us..computing_us + 500);
    }
}

/// Summing 80 MB among four ranks takes at least 9.6 ms at 100 Gb/s, and computing takes 24 ms.
#[test]
fn buckets_hide_all_but_the_last_of_the_gradients_behind_the_backward_pass() {
    let took_us =
        |bucket| end_us(&training("2e7", &format!("parallelism.bucket = '{bucket}'")).deliver());
    assert_within(took_us("80MB"), 24_000 + 9_600..24_000 + 11_000);
    assert_within(took_us("10MB"), 24_000 + 1_200..24_000 + 1_600);
}

/// Only the first layer's all-gather and the last one's reduce-scatter are exposed, 0.6 ms each.
#[test]
fn sharded_parameters_are_gathered_while_earlier_layers_compute() {
    for sharding in ["optimiser", "full"] {
        let keys = format!(
            "parallelism = {{ bucket = '10MB', gradient_bits = 16, sharding = '{sharding}' }}"
        );
        assert_within(end_us(&training("4e7", &keys).deliver()), 24_000 + 1_200..24_000 + 1_700);
    }
}

#[test]
fn one_straggler_delays_every_iteration_of_the_whole_job() {
    let keys = "iterations = 3, stragglers = { ranks = '2', delay = '5ms' }";
    assert_within(end_us(&training("1e3", keys).deliver()), 3 * 29_000..3 * 29_500);
}

#[test]
fn every_message_belongs_to_one_operation_of_its_sender_and_has_its_tag() {
    let keys = "iterations = 2, parallelism = { tensor = 2, micro_batches = 2 }, tag = 'a', \
                checkpoint = { servers = '4-5', every = 2, block = '100kB' }";
    let results = training("1e5", keys).deliver();
    let operations = results.rows::<OperationRow>();
    let mut written = 0;
    for message in results.messages() {
        let owners = Vec::from_iter(operations.iter().filter(|row| {
            let ids = row.first_id.map(|first| first..first + row.ids);
            row.host == message.src && ids.is_some_and(|ids| ids.contains(&message.id))
        }));
        let [owner] = owners[..] else { panic!("{message:?} belongs to {owners:?}") };
        assert_eq!(owner.tag.as_ref(), Some(&message.tag));
        assert_eq!(
            results.summary().loads[0].operation_of(message.id),
            Some(owner.iteration.into())
        );
        assert!(owner.began_ns <= message.start_ns && message.start_ns <= owner.ended_ns);
        if owner.kind == OperationKind::Write {
            assert_eq!(
                (&*message.tag, owner.iteration, message.dst),
                ("a-checkpoint", 1, 4 + owner.rank % 2)
            );
            written += message.bytes;
        }
    }
    assert_eq!(written, 14 * 100_000);
}

#[test]
fn a_rank_that_never_returns_fails_the_rest_of_the_job_and_the_run_ends() {
    let keys = "iterations = 3, parallelism = { pipeline = 2, micro_batches = 2 }";
    let setup = training("1e5", keys).load("faults", "kind = 'crash', a = 3, at = '45ms'");
    let results = setup.set("nic.give_up_after", "100ms").run();
    assert_eq!(results.summary().status, Status::Finished);
    for row in results.rows::<OperationRow>() {
        match row.iteration {
            0 => assert_eq!(row.outcome, Outcome::Delivered),
            1 => assert_ne!(row.outcome, Outcome::Unfinished),
            _ => assert_eq!(row.outcome, Outcome::Failed, "{row:?}"),
        }
    }
}

#[test]
fn a_connection_that_idles_for_longer_than_the_senders_patience_is_not_given_up() {
    let setup = training("1e5", "iterations = 3");
    setup.set("nic.rto", "1ms").set("nic.give_up_after", "15ms").deliver();
}

#[test]
fn a_host_does_not_compute_while_it_is_crashed_or_frozen() {
    let fault = |kind: &str, at: &str| format!("kind = '{kind}', a = 2, at = '{at}', for = '3ms'");
    for (kind, lost_us) in [("crash", 3_000), ("freeze", 3_000), ("isolate", 0)] {
        let setup = training("1e3", "iterations = 1").load("faults", &fault(kind, "1.5ms"));
        assert_within(end_us(&setup.deliver()), 24_000 + lost_us..24_500 + lost_us);
    }
    let repeated = "ranks = '0-3', bytes = '1kB', iterations = 2, compute = '10ms'";
    let faults = format!("[{{ {} }}, {{ {} }}]", fault("crash", "1ms"), fault("crash", "2ms"));
    let overlapping = Setup::star(4).load("training", repeated).set("faults", &faults);
    assert_within(overlapping.deliver().last_delivery_ns(), 14_000_000..14_500_000);
}

/// Two servers of four GPUs, in each of which two GPUs have a NIC, and one storage host. Only
/// NCCL's schedule can reach a GPU without a NIC, so it is used under both profiles.
fn with_half_the_nics() -> Setup {
    Setup::new(
        "servers = { count = 2, gpus = 4, nics = 2 }\nstorage.hosts = 1\n\
         nccl.schedule = 'nccl'\n\
         topology = { kind = 'rail-optimised', servers_per_leaf = 2 }",
    )
}

#[test]
fn a_gpu_without_a_nic_writes_its_checkpoint_through_one_that_has() {
    let common = "ranks = 8, tag = 'a', iterations = 2, \
                  checkpoint = { bytes = '8MB', block = '100kB', depth = 2 }";
    let model = "model = { parameters = 1e3, layers = 2, hidden = 8, sequence = 8 }";
    let job = format!("{common}, {model}, compute.forward = '10us'");
    for (table, keys) in [("jobs", job), ("training", format!("{common}, bytes = '1kB'"))] {
        let setup = with_half_the_nics().load(table, &keys);
        let messages = setup.deliver().messages();
        let bytes = |is_stored: bool| -> u64 {
            let blocks = messages.iter().filter(|it| &*it.tag == "a-checkpoint");
            blocks.filter(|it| (it.dst == 8) == is_stored).map(|it| it.bytes).sum()
        };
        assert_eq!((bytes(true), bytes(false)), (16_000_000, 8_000_000), "{table}");

        // The first checkpoint blocks and fails, so nothing is sent after it.
        let dead = setup.load("faults", "kind = 'crash', a = 8, at = '0us'");
        let results = dead.set("nic.give_up_after", "100ms").run();
        assert_eq!(results.summary().status, Status::Finished);
        for message in results.messages().iter().filter(|it| it.outcome == Outcome::Delivered) {
            assert!(message.start_ns < Some(10_000_000), "{message:?}");
        }
    }
}
