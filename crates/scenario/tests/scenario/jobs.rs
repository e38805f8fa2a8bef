//! `[[jobs]]`: the operations that a model and its parallelism make, and what is refused.

use std::collections::BTreeMap;

use fabric_model::workload::LoadKind;
use fabric_model::workload::job::{Job, OpKind, PlannedCall, Slot};
use fabric_scenario::{Error, Scenario};

use crate::{assert_refused, first_run, load, shipped};

const FABRIC: &str = "[servers]\ncount = 16\ngpus = 8\n[storage]\nhosts = 4\n\
                      [topology]\nkind = 'rail-optimised'\nservers_per_leaf = 4\n[[jobs]]\n";
/// Its activations take 2,000 bytes.
const SMALL_MODEL: &str = "model = { parameters = 8e6, layers = 4, hidden = 10, sequence = 100 }";

fn scenario(keys: &str) -> Result<Scenario, Error> {
    load(&format!("{FABRIC}{keys}"), &[])
}

fn job(scenario: Result<Scenario, Error>) -> Job {
    match first_run(scenario).fabric.loads.swap_remove(0).kind {
        LoadKind::Job(job) => *job,
        _ => panic!("the first load is not a job"),
    }
}

fn small(ranks: u32, parallelism: &str) -> Job {
    job(scenario(&format!("ranks = {ranks}\n{SMALL_MODEL}\nparallelism = {{ {parallelism} }}")))
}

/// Returns how many calls of each kind `rank` makes, such as "data all-reduce", and their bytes.
fn calls(job: &Job, rank: u32) -> BTreeMap<String, (u64, u64)> {
    let mut calls = BTreeMap::<_, (u64, u64)>::new();
    for op in &job.programs().of(rank).ops {
        let what = match op.kind {
            OpKind::Collective { operation, .. } => operation.to_string(),
            OpKind::Send(_) => "send".to_owned(),
            OpKind::Write { .. } => "write".to_owned(),
            OpKind::Compute { .. } | OpKind::Receive(_) => continue,
        };
        let traffic = &job.programs().traffic[op.traffic as usize];
        let (count, bytes) = calls.entry(format!("{traffic} {what}")).or_default();
        *count += 1;
        *bytes += op.kind.bytes().0;
    }
    calls
}

#[track_caller]
fn assert_calls(job: &Job, expected: &[(&str, (u64, u64))]) {
    let expected = BTreeMap::from_iter(expected.iter().map(|&(what, it)| (what.to_owned(), it)));
    assert_eq!(calls(job, 0), expected);
}

/// Alibaba's HPN paper gives 5.5 GB and 6 MB in its Table 3. Neither depends on the data degree.
#[test]
fn gpt_3_has_the_published_data_and_pipeline_sizes() {
    let keys = "ranks = 128\nmodel.name = 'gpt-3-175b'
        parallelism = { tensor = 8, pipeline = 8, gradient_bits = 16 }";
    let calls = calls(&job(scenario(keys)), 0);
    assert_eq!(calls["data all-reduce"].1, 5_468_750_000);
    assert_eq!(calls["pipeline send"], (1, 6_291_456));
    assert_eq!(calls["tensor all-gather"], (48, 48 * 50_331_648));
}

#[test]
fn tensor_parallelism_sums_four_times_for_each_layer_and_micro_batch() {
    let keys = "tensor = 4, pipeline = 2, micro_batches = 3";
    let without = [("tensor all-reduce", (24, 48_000)), ("pipeline send", (3, 6_000))];
    assert_calls(&small(8, &format!("{keys}, sequence = false")), &without);
    let with = [
        ("tensor all-gather", (24, 48_000)),
        ("tensor reduce-scatter", (24, 48_000)),
        ("pipeline send", (3, 1_500)),
    ];
    assert_calls(&small(8, keys), &with);
}

#[test]
fn each_kind_of_sharding_has_its_own_collectives() {
    let sharded = |keys: &str| small(4, &format!("micro_batches = 3, bucket = '5MB', {keys}"));
    assert_calls(&sharded("sharding = 'none'"), &[("data all-reduce", (7, 32_000_000))]);
    assert_calls(&sharded("gradient_bits = 16"), &[("data all-reduce", (4, 16_000_000))]);
    assert_calls(
        &sharded("sharding = 'optimiser'"),
        &[("data reduce-scatter", (7, 32_000_000)), ("data all-gather", (7, 16_000_000))],
    );
    assert_calls(
        &sharded("sharding = 'full'"),
        &[("data reduce-scatter", (12, 96_000_000)), ("data all-gather", (24, 96_000_000))],
    );
}

#[test]
fn only_the_first_stage_has_buckets_unless_all_are_given_them() {
    let keys = "pipeline = 2, bucket = '4MB', sharding = 'optimiser'";
    for (more, later) in [("", 1), (", buckets_on_all_stages = true", 4)] {
        let job = small(4, &format!("{keys}{more}"));
        for (rank, count) in [(0, 4), (3, later)] {
            assert_eq!(calls(&job, rank)["data reduce-scatter"], (count, 16_000_000));
            assert_eq!(calls(&job, rank)["data all-gather"], (count, 8_000_000));
        }
    }
}

#[test]
fn experts_exchange_tokens_and_sum_their_gradients_among_fewer_ranks() {
    let experts = "experts = 8, experts_per_token = 2, expert_parameters = 6e6 }";
    let model = SMALL_MODEL.replace(" }", &format!(", {experts}"));
    let job = job(scenario(&format!("ranks = 8\n{model}\nparallelism.expert = 4")));
    let dense_and_experts = 4 * (2_000_000 + 6_000_000 / 4);
    let expected =
        [("expert all-to-all", (16, 64_000)), ("data all-reduce", (2, dense_and_experts))];
    assert_calls(&job, &expected);
    let programs = job.programs();
    let groups = programs.ranks[5].communicators.iter();
    let groups = Vec::from_iter(groups.map(|&number| &programs.communicators[number as usize]));
    assert_eq!(groups[3..], [&[4, 5, 6, 7][..], &[1, 5]]);
}

#[test]
fn every_pipeline_can_run_whatever_its_depth_and_its_micro_batches() {
    for (pipeline, batches) in (1..=4).flat_map(|it| (1..=5).map(move |batches| (it, batches))) {
        for sharding in ["none", "optimiser", "full"] {
            let keys = format!("pipeline = {pipeline}, micro_batches = {batches}");
            small(2 * pipeline, &format!("{keys}, sharding = '{sharding}'"));
        }
    }
}

fn with_experts(ranks: u32, keys: &str) -> Job {
    let model = "model = { name = 'deepseek-v3', layers = 13, sequence = 128 }";
    job(scenario(&format!("ranks = {ranks}\n{model}\n{keys}")))
}

#[test]
fn every_interleaved_or_overlapped_pipeline_can_run_and_sends_as_much_to_experts() {
    for (pipeline, chunks) in [(1, 1), (2, 1), (4, 1), (2, 2), (2, 3), (3, 2), (4, 3)] {
        for (batches, overlaps) in [(1, true), (2, false), (2, true), (5, true)] {
            let batches = batches * pipeline;
            let keys = format!(
                "routing.imbalance = 1.5
                 parallelism = {{ expert = 2, pipeline = {pipeline}, virtual_stages = {chunks}, \
                 micro_batches = {batches}, overlap_experts = {overlaps}, sharding = 'optimiser' }}"
            );
            let job = with_experts(4 * pipeline, &keys);
            let count = |kind: &str| -> u64 {
                (0..pipeline).filter_map(|stage| Some(calls(&job, 4 * stage).get(kind)?.0)).sum()
            };
            assert_eq!(count("expert all-to-all"), u64::from(4 * 13 * batches), "{keys}");
            assert_eq!(count("pipeline send"), u64::from(2 * (pipeline * chunks - 1) * batches));
        }
    }
}

#[test]
fn context_parallelism_gathers_keys_and_values_and_sums_gradients_over_its_ranks() {
    let job = small(8, "context = 4, pipeline = 2");
    let expected = [
        ("context all-gather", (4, 16_000)),
        ("context reduce-scatter", (2, 8_000)),
        ("pipeline send", (1, 500)),
        ("data all-reduce", (1, 16_000_000)),
    ];
    assert_calls(&job, &expected);
}

#[test]
fn the_busiest_rank_gets_its_share_of_tokens_and_the_total_stays_the_same() {
    let even = with_experts(8, "parallelism.expert = 8");
    let uneven = with_experts(8, "parallelism.expert = 8\nrouting.imbalance = 2.75");
    let sent = |job, rank, kind: &str| calls(job, rank)[kind].1;
    let (whole, light) =
        (sent(&even, 0, "expert all-to-all"), sent(&uneven, 0, "expert all-to-all"));
    assert_eq!(light, whole / 4 * 3);
    // Rank 0 sends its excess only in combines, which are half of the exchanges, and keeps an eighth of it.
    assert_eq!(light + 2 * sent(&uneven, 0, "expert send") / 7 * 8, whole / 4 * 11);
}

#[test]
fn deepseek_exchanges_its_expanded_keys_and_values_in_training() {
    let keys = "ranks = 16\nmodel = { name = 'deepseek-v3', layers = 1 }\nparallelism.context = 16";
    let bytes = 2 * 128 * (192 + 128) * 4096;
    assert_eq!(calls(&job(scenario(keys)), 0)["context all-gather"], (2, 2 * bytes));
}

#[test]
fn tensor_parallelism_does_not_divide_a_head_of_keys_and_values() {
    for (tensor, heads) in [(4, 2), (8, 1), (16, 1)] {
        let job = job(scenario(&format!(
            "ranks = 32\nmodel = {{ name = 'llama-3-8b', layers = 1 }}
             parallelism = {{ tensor = {tensor}, context = 2 }}"
        )));
        assert_eq!(calls(&job, 0)["context reduce-scatter"], (1, 2 * heads * 256 * 8192));
    }
}

#[test]
fn a_tensor_group_gathers_every_copy_of_a_token_that_its_experts_get() {
    let job = with_experts(8, "parallelism = { tensor = 4, expert = 2 }\nrouting.imbalance = 1.5");
    for (rank, copies) in [(0, 12), (3, 12), (4, 4)] {
        let bytes = 2 * 13 * (1 + copies) * (2 * 128 * 7168);
        assert_eq!(calls(&job, rank)["tensor all-gather"], (4 * 13, bytes));
        assert_eq!(calls(&job, rank)["tensor reduce-scatter"], (4 * 13, bytes));
    }
}

#[test]
fn no_stage_has_two_layers_more_than_another_whatever_the_virtual_stages() {
    for (layers, chunks) in (12..=24).flat_map(|layers| (1..=3).map(move |it| (layers, it))) {
        let job = job(scenario(&format!(
            "ranks = 8\n{}
             parallelism = {{ tensor = 2, pipeline = 4, micro_batches = 4, virtual_stages = {chunks} }}",
            SMALL_MODEL.replace("layers = 4", &format!("layers = {layers}"))
        )));
        let held = [0, 2, 4, 6].map(|rank| calls(&job, rank)["tensor all-gather"].0 / 16);
        assert_eq!(held.iter().sum::<u64>(), layers);
        assert!(held.iter().all(|it| [layers / 4, layers.div_ceil(4)].contains(it)), "{held:?}");
    }
}

#[test]
fn an_imbalance_that_no_routing_can_give_is_refused_unless_a_run_was_stored_with_it() {
    let mixtral = |imbalance: f64| {
        scenario(&format!(
            "ranks = 8\nmodel.name = 'mixtral-8x7b'\nrouting.imbalance = {imbalance:?}
             parallelism.expert = 8"
        ))
    };
    assert_refused(mixtral(4.5), "s.toml:12", "at most 4,");
    let most = mixtral(4.0).unwrap();
    let stored = most.resolved(&most.labels()[0], 1).toml;
    assert!(job(load(&stored.replace("imbalance = 4.0", "imbalance = 7.0"), &[])) != job(Ok(most)));
}

#[test]
fn a_resolved_scenario_without_the_keys_for_stages_and_gathers_gets_those_that_matter() {
    for (model, keys, implied) in [
        ("llama-3-8b", "tensor = 2, virtual_stages = 2", ""),
        ("llama-3-8b", "virtual_stages = 3", ", balances_stages = false"),
        ("llama-3-8b", "context = 2", ", gathers_copies = false"),
        ("mixtral-8x7b", "tensor = 2", ", gathers_copies = false"),
    ] {
        let resolved = |it: Scenario| it.resolved(&it.labels()[0], 1).toml;
        let [current, as_then] = ["", implied].map(|more| {
            let keys = format!(
                "ranks = 8\nmodel.name = '{model}'
                 parallelism = {{ pipeline = 2, micro_batches = 2, {keys}{more} }}"
            );
            resolved(scenario(&keys).unwrap())
        });
        let earlier =
            current.replace("balances_stages = true\n", "").replace("gathers_copies = true\n", "");
        assert_eq!(resolved(load(&earlier, &[]).unwrap()), as_then);
    }
}

#[test]
fn each_virtual_stage_has_a_bucket_and_only_the_models_first_has_more() {
    let keys = "pipeline = 2, virtual_stages = 2, micro_batches = 2, bucket = '4MB', sharding = 'optimiser'";
    let job = small(4, keys);
    for (rank, expected) in [(0, &[(8, 2), (4, 0), (4, 0)][..]), (3, &[(8, 3), (8, 1)])] {
        let ops = &job.programs().of(rank).ops;
        let sums = ops.iter().filter(|op| op.name.starts_with("gradient bucket")).map(|op| {
            let layer = ops[op.after[0] as usize].name.rsplit(' ').next();
            (op.kind.bytes().0 / 1_000_000, layer.unwrap().parse().unwrap())
        });
        assert_eq!(Vec::<(u64, u32)>::from_iter(sums), expected);
        assert_eq!(calls(&job, rank)["data all-gather"], (expected.len() as u64, 8_000_000));
    }
}

/// A token has 8 experts among 16 ranks on two servers, and a layer has two dispatches and two combines.
#[test]
fn uneven_experts_send_no_token_to_one_server_or_rank_twice() {
    for imbalance in [1.5, 4.0, 12.0] {
        let job = job(scenario(&format!(
            "ranks = 16\nmodel = {{ name = 'deepseek-v3', layers = 1 }}\nparallelism.expert = 16
             routing = {{ once_per_server = true, imbalance = {imbalance:?} }}"
        )));
        let tokens = 2.0 * 4096.0 * 7168.0;
        let copies = |rank, is_local: bool| {
            let (mut even, mut excess) = (0.0, 0.0);
            for op in &job.programs().of(rank).ops {
                let groups = &job.programs().ranks[rank as usize].communicators;
                let size = |slot: Slot| {
                    job.programs().communicators[groups[slot.0 as usize] as usize].len()
                };
                let (wanted, bytes) = (if is_local { 8 } else { 2 }, op.kind.bytes().as_f64());
                match op.kind {
                    _ if job.programs().traffic[op.traffic as usize] != "expert" => {}
                    OpKind::Collective { communicator, .. } if size(communicator) == wanted => {
                        even = bytes / wanted as f64;
                    }
                    OpKind::Send(it) if size(it.communicator) == wanted => excess = bytes,
                    _ => {}
                }
            }
            (even + excess) / tokens
        };
        let reached = |share: f64| 1.0 - (1.0 - share).powi(8);
        let of_server = (imbalance + 7.0 * (16.0 - imbalance) / 15.0) / 16.0;
        assert!((copies(8, false) - reached(of_server)).abs() < 1e-6, "{imbalance}");
        assert!((copies(1, true) - 2.0 * reached(imbalance / 16.0)).abs() < 1e-6, "{imbalance}");
    }
}

#[test]
fn a_resolved_scenario_without_the_keys_for_excess_and_virtual_stages_keeps_its_traffic() {
    let keys = |model: &str, parallelism: &str, routing: &str| {
        format!(
            "ranks = 64\nmodel = {{ name = 'deepseek-v3', layers = 4, parameters = 4e8, expert_parameters = 2e8{model} }}
             parallelism = {{ pipeline = 2, virtual_stages = 2, micro_batches = 2, context = 2, expert = 16{parallelism} }}
             routing = {{ once_per_server = true, imbalance = 2.0{routing} }}"
        )
    };
    let current = scenario(&keys("", "", "")).unwrap();
    let resolved = current.resolved(&current.labels()[0], 1).toml;
    let earlier = resolved
        .replace("merges_excess = true\n", "")
        .replace("buckets_per_virtual_stage = true\n", "");
    let as_then =
        keys(", kv_width = 576", ", buckets_per_virtual_stage = false", ", merges_excess = false");
    assert!(job(load(&earlier, &[])) == job(scenario(&as_then)));
    assert!(job(load(&resolved, &[])) == job(Ok(current)));
}

#[test]
fn the_shipped_llama_puts_27_tb_of_training_on_the_network() {
    let job = job(shipped("llama-70b", &[]));
    assert_eq!(job.programs().ranks.len(), 2_048);
    let crossing = job.planned_calls().filter(|it| !it.communicator.is_in_one_domain());
    // This leaves out the flags of NCCL's protocols.
    let data = |PlannedCall { communicator, plan, count, .. }| {
        let buffers = plan.call().operation.buffers_sent(communicator.ranks()) * f64::from(count);
        plan.call().bytes.as_f64() * buffers
    };
    let terabytes = crossing.map(data).sum::<f64>() / 1e12;
    assert!((27.0..27.5).contains(&terabytes), "{terabytes}");
    assert_eq!(calls(&job, 0)["checkpoint write"], (1, 482_617_188));
}

#[test]
fn a_job_that_cannot_work_is_refused_at_the_key_with_a_remedy() {
    for (keys, words) in [
        ("parallelism = { tensor = 3 }", "tensor 3 × pipeline 1 × data 2 is 6"),
        ("parallelism = { data = 4 }", "data 4 is 4"),
        ("parallelism = { tensor = 0 }", "above 0"),
        ("parallelism = { pipeline = 8 }", "the number of layers"),
        ("parallelism = { expert = 2 }", "give the model some `experts`"),
        ("parallelism = { context = 0 }", "a divisor of the 100 tokens"),
        ("parallelism = { virtual_stages = 2 }", "from 1 to 1"),
        ("parallelism = { pipeline = 2, virtual_stages = 2 }", "a multiple of the 2 stages"),
        ("parallelism = { overlap_experts = true }", "unless `expert`"),
        ("routing = { imbalance = 2 }", "ranks of an expert group"),
        ("routing = { dispatch_bits = 4 }", "8 or 16"),
        ("parallelism = { expert = 0 }", "give the model some `experts`"),
        ("parallelism = { micro_batches = 4000000000 }", "at most 32768"),
        ("parallelism = { bucket = '1B' }", "at least"),
        ("parallelism = { tensor = 4000000000, data = 4000000000 }", "so that they agree"),
        ("compute = { tflops = 1e-300 }", "at most 1000s"),
        ("compute = { forward = '0ns' }", "at least 1ns"),
        ("compute = { optimiser = '900000s' }\niterations = 9", "11 days"),
        ("iterations = 0", "from 1 to 10000"),
        ("checkpoint = { every = 2 }", "the number of iterations"),
        ("checkpoint = { servers = 'gpus' }", "both a rank and a checkpoint's server"),
        ("checkpoint = { block = '1B', bytes = '100000GB' }", "under 2^40"),
        ("checkpoint = { stripes = 5 }", "the number of servers"),
    ] {
        let line = if words.contains(" is ") || words.contains("agree") || words.contains("2^40") {
            "s.toml:10"
        } else {
            "s.toml:12"
        };
        assert_refused(scenario(&format!("ranks = 8\n{SMALL_MODEL}\n{keys}")), line, words);
    }
    assert_refused(scenario("ranks = 8\nmodel = { layers = 3 }"), "s.toml:11", "`model.name`");
}
