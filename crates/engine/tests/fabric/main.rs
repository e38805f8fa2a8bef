//! What a whole fabric does, from a scenario's text to the tables of its run.

mod ack_coalescing;
mod adaptive;
mod bounds;
mod cbfc;
mod collectives;
mod conformance;
mod credit;
mod deadlock;
mod dependencies;
mod failures;
mod fast_cnp;
mod faults;
mod forgery;
mod giving_up;
mod harness;
mod headroom;
mod incast_meter;
mod jobs;
mod latency;
mod link_loss;
mod loads;
mod lone_message;
mod nccl;
mod pauses;
mod plane_spraying;
mod planes;
mod priorities;
mod published;
mod qp_trace;
mod queue_pairs;
mod routing;
mod scale_up;
mod schedules;
mod selective_repeat;
mod slow_hosts;
mod stopping;
mod thread_counts;
mod trimming;
mod unused_links;
mod watchdog;
mod workload_runner;

/// The profile of every scenario for which a test sets none. `ideal.rs` runs these tests again under another.
const PROFILE: Option<&str> = None;
