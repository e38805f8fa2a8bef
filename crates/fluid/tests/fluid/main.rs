//! What the fluid engine does, from a scenario's text to its records.

mod agreement;
mod closed_forms;
mod harness;
mod joined_units;
mod queues;
mod recovery;
mod repeatability;
mod sleeping_qps;
