//! The lists that `NCCL_PROTO` and `NCCL_ALGO` hold, such as `^LL128;allreduce:LL,Simple`.
//!
//! A list has entries between semicolons. An entry names what is allowed or, after `^`, what is not. It
//! is for the collective before its colon, and replaces what earlier entries said of that collective.
//! The first entry may have no colon, and is then for all collectives. Case does not matter.

use std::{fmt, str::FromStr};

use derive_more::Display;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::units::ParseError;
use crate::units::text::written_as_text;

/// The algorithms that NCCL's tuner chooses between.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum NcclAlgorithm {
    /// Rings through all ranks.
    Ring,
    /// Two binary trees over the servers, with a chain inside each.
    Tree,
}

/// How a receiving GPU learns that data has arrived.
#[derive(
    Debug, Display, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    /// Low latency. Half of all bytes are flags.
    #[display("LL")]
    Ll,
    /// Low latency, with 8 bytes of flags in every 128.
    #[display("LL128")]
    Ll128,
    /// No flags, but a memory fence for each slice.
    Simple,
}

/// A collective that an entry can name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Collective {
    Broadcast,
    Reduce,
    AllGather,
    ReduceScatter,
    AllReduce,
}

/// NCCL's names, in the order of [`Collective`].
const COLLECTIVES: [&str; 5] = ["broadcast", "reduce", "allgather", "reducescatter", "allreduce"];
/// NCCL's names, in the order of [`Protocol`].
const PROTOCOLS: [&str; 3] = ["ll", "ll128", "simple"];
/// NCCL's names, which begin with those of [`NcclAlgorithm`] in its order.
const ALGORITHMS: [&str; 7] =
    ["ring", "tree", "collnetdirect", "collnetchain", "nvls", "nvlstree", "pat"];

/// For each collective, a bit for each name that is allowed.
type Allowed = [u8; COLLECTIVES.len()];

/// The protocols that each collective may use. Each has at least one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Protocols(Allowed);

impl Protocols {
    /// Allows every protocol for every collective.
    pub const ALL: Self = Self([0b111; COLLECTIVES.len()]);

    /// Iterates over the protocols that `collective` may use.
    pub(crate) fn of(self, collective: Collective) -> impl Iterator<Item = Protocol> {
        let all = [Protocol::Ll, Protocol::Ll128, Protocol::Simple];
        all.into_iter().filter(move |&it| self.0[collective as usize] >> it as u8 & 1 == 1)
    }

    /// Returns whether every collective may use `protocol`.
    pub fn always_allow(self, protocol: Protocol) -> bool {
        self.0.iter().all(|allowed| allowed >> protocol as u8 & 1 == 1)
    }
}

impl FromStr for Protocols {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let allowed = parse(text, &PROTOCOLS)?;
        match allowed.iter().position(|&it| it == 0) {
            Some(empty) => Err(ParseError(format!(
                "`{text:.60}` leaves {} no protocol; allow at least one",
                COLLECTIVES[empty]
            ))),
            None => Ok(Self(allowed)),
        }
    }
}

impl fmt::Display for Protocols {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = |allowed: u8| {
            let names = PROTOCOLS.iter().enumerate().filter(|(bit, _)| allowed >> bit & 1 == 1);
            Vec::from_iter(names.map(|(_, &name)| name)).join(",")
        };
        let count = |allowed: &u8| self.0.iter().filter(|&it| it == allowed).count();
        let commonest = self.0.into_iter().max_by_key(count).expect("there are collectives");
        f.write_str(&names(commonest))?;
        for (collective, allowed) in COLLECTIVES.iter().zip(self.0) {
            if allowed != commonest {
                write!(f, ";{collective}:{}", names(allowed))?;
            }
        }
        Ok(())
    }
}

written_as_text!(
    Protocols,
    schemars::json_schema!({
        "type": "string",
        "description": "a list such as \"simple\", \"^ll128\" or \"ll,simple;allreduce:ll128\"",
    })
);

/// What a value of `NCCL_ALGO` allows, of the algorithms that are modelled.
#[derive(Debug, Clone, Copy)]
pub struct Algorithms(Allowed);

impl Algorithms {
    /// Returns the algorithms that an all-reduce may use. No other collective has more than one.
    pub fn of_all_reduce(self) -> Vec<NcclAlgorithm> {
        let allowed = self.0[Collective::AllReduce as usize];
        let all = [NcclAlgorithm::Ring, NcclAlgorithm::Tree];
        all.into_iter().filter(|&it| allowed >> it as u8 & 1 == 1).collect()
    }

    /// Returns NCCL's names of the other collectives that may not use a ring.
    pub fn others_without_ring(self) -> Vec<&'static str> {
        let others = COLLECTIVES.into_iter().zip(self.0).take(Collective::AllReduce as usize);
        let lacks_ring = |allowed: u8| allowed >> NcclAlgorithm::Ring as u8 & 1 == 0;
        others.filter(|it| lacks_ring(it.1)).map(|it| it.0).collect()
    }
}

impl FromStr for Algorithms {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        parse(text, &ALGORITHMS).map(Self)
    }
}

/// Returns which of the `names` a list allows for each collective.
fn parse(text: &str, names: &[&str]) -> Result<Allowed, ParseError> {
    let index_in = |known: &[&str], word: &str| {
        known.iter().position(|it| it.eq_ignore_ascii_case(word)).ok_or_else(|| {
            let known = known.join(", ");
            ParseError(format!("NCCL has no `{word:.40}` here; write one of {known}"))
        })
    };
    let all = (1 << names.len()) - 1;
    let mut allowed = [all; COLLECTIVES.len()];
    for (position, entry) in text.split(';').enumerate().filter(|it| !it.1.is_empty()) {
        let (collectives, list) = match entry.split_once(':') {
            Some((name, list)) => (index_in(&COLLECTIVES, name).map(|it| it..it + 1)?, list),
            None if position == 0 => (0..COLLECTIVES.len(), entry),
            None => {
                return Err(ParseError(format!(
                    "`{entry:.40}` is not the first entry, so it needs a collective; write one \
                     before it, as in `allreduce:{entry:.40}`"
                )));
            }
        };
        let excluded = list.strip_prefix('^');
        let mut listed = 0;
        for name in excluded.unwrap_or(list).split(',').filter(|it| !it.is_empty()) {
            listed |= 1 << index_in(names, name)?;
        }
        allowed[collectives].fill(if excluded.is_some() { all & !listed } else { listed });
    }
    Ok(allowed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_protocols_is_read_as_nccl_reads_it_and_is_written_back() {
        for (text, plainly) in [
            ("Simple", "simple"),
            ("^LL128", "ll,simple"),
            ("allreduce:LL", "ll,ll128,simple;allreduce:ll"),
            ("LL,Simple;AllReduce:^LL", "ll,simple;allreduce:ll128,simple"),
            ("^LL128;reduce:LL;reduce:LL128;", "ll,simple;reduce:ll128"),
        ] {
            let protocols: Protocols = text.parse().unwrap();
            assert_eq!(protocols.to_string(), plainly);
            assert_eq!(plainly.parse(), Ok(protocols));
        }
        for wrong in ["fast", "ll;simple", "alltoall:ll", "reduce:^ll,ll128,simple", "ll, simple"] {
            assert!(wrong.parse::<Protocols>().is_err(), "{wrong}");
        }
    }
}
