//! Explanations in plain sentences, which the terminal and the page both use.

mod episodes;
mod message_trace;
