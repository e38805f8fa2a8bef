//! What the command and the engine promise, tested from outside through the real binary.

mod advice;
mod advice_page;
mod as_saved;
mod auto_seeds;
mod backoffs;
mod bad_input;
mod before_after;
mod buffers;
mod calibration;
mod campaign;
mod causes;
#[cfg(target_os = "linux")]
mod chaos;
mod check;
#[cfg(target_os = "linux")]
mod cluster;
mod combinations;
mod command;
mod condensed;
mod condensed_commands;
mod config_export;
mod config_import;
mod config_names;
mod counters;
mod damaged_runs;
mod describe;
mod designs;
mod digests;
mod dilution;
mod documents;
mod earlier_versions;
mod ecn;
mod engines;
mod every_setting;
mod explain;
mod hardware;
mod harness;
mod imports;
mod init;
#[cfg(target_os = "linux")]
mod intruder;
mod invariants;
mod iterations;
mod jobs;
mod kestrel_study;
mod known_issues;
mod labels;
mod layers;
mod library;
mod link_order;
#[cfg(target_os = "linux")]
mod live;
mod marks_agree;
mod memory_limits;
mod mistakes;
mod mixed_switches;
#[cfg(target_os = "linux")]
mod named_loads;
mod named_switches;
mod namespace;
mod nccl;
mod nccl_tests;
mod networks;
mod notebooks;
mod odd_hosts;
mod one_screen;
mod outdated;
mod own_files;
mod page;
mod pause_bound;
mod paused_shares;
mod pcap;
mod perfetto;
mod placement;
mod plugins;
#[cfg(target_os = "linux")]
mod power_loss;
mod powertcp;
#[cfg(target_os = "linux")] // These watch processes through /proc.
mod processes;
mod python;
mod rails;
mod random_scenario;
mod recorded_paths;
mod report;
mod resume;
mod scale_up;
mod schemes;
mod searches;
mod send_and_recv;
mod sent_analyses;
mod serve;
mod sick_links;
mod side_by_side;
mod simai;
mod site;
mod slow_links;
mod so_far;
mod stalled_jobs;
mod stopped_runs;
mod stored;
mod suggestions;
mod sweep;
mod tallied;
mod tier_settings;
mod todays_jobs;
mod trimming;
mod uet_htsim;
mod until_and_require;
mod validate;
mod verdict_properties;
mod verdicts;
mod victim;
mod writes;

/// The profile of every scenario that names none itself. `ideal.rs` runs the fault tests again under another.
const PROFILE: Option<&str> = None;
