//! TLS for everything that crosses a network. See `docs/security.md`.
//!
//! A [`KeyPair`] is what a listener shows. Where no authority has signed it, callers are given its
//! certificate in a way that they can trust, and accept no other ([`trusting_only`]). A [`Stream`] is
//! a socket on which two ends first settle that in clear text, and then start TLS.

mod keys;
mod stream;

pub use keys::{Error, KeyPair, cryptography, trusting_only};
pub use stream::{ServerKey, Stream};
