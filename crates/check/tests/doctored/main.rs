//! Clean records pass, and each way of doctoring them is caught.

mod deliveries;
mod drops;
mod folder;
mod pauses;
mod printing;
mod records;
