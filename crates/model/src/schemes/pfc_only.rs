//! No congestion control: every QP sends at line rate, and only pauses hold it back.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Needs, Path, Scheme, SendLimits, Tunable};
use crate::hardware::{Availability, Evidence, Need, NicFamily};
use crate::settings::AckEvery;
use crate::units::Duration;

/// No congestion control. It has no parameters.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PfcOnly {}

impl Scheme for PfcOnly {
    const NAME: &'static str = "pfc-only";
    const SUMMARY: &'static str = "No congestion control: line rate, held back only by pauses";
    const HARDWARE: Need = Need {
        needs: "RoCEv2 NICs and switches",
        availability: Availability::Standard,
        products: "It is what a RoCEv2 NIC does when its congestion control is turned off.",
        source: "NVIDIA's description of DCQCN's parameters",
        evidence: Evidence::Vendor,
        nics: NicFamily::ALL,
    };
    const TUNABLE: Tunable = &[];
    type State = ();

    fn needs(&self, _: Duration) -> Needs {
        Needs { ack_every: Some(AckEvery::ROCE), ..Needs::default() }
    }

    fn start(&self, _: &Path) {}

    fn ignores_sent(&self, _: &Self::State) -> bool {
        true
    }

    fn send_limits(&self, (): &(), path: &Path) -> SendLimits {
        SendLimits::paced(path.line_rate)
    }
}
