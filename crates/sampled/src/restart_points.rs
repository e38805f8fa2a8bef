//! Saved states of the fluid model, from which any time of the run is soon reached again.
//!
//! The model is deterministic, so these only save time. No result depends on which of them exist.

use fabric_fluid::Fluid;
use fabric_model::Experiment;
use fabric_model::units::Time;

use crate::Error;

/// How many points a run keeps, if they fit.
const POINTS: f64 = 64.0;

/// The most memory that the points of one run take.
const MAX_BYTES: usize = 1 << 30;

/// States of one run, in order of time, with about equally many transmissions between them.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct RestartPoints {
    points: Vec<(Time, Vec<u8>)>,
    stride: f64,
    next: f64,
}

impl RestartPoints {
    /// Prepares for a run that is expected to have so many `transmissions`.
    pub fn new(transmissions: f64) -> Self {
        let stride = transmissions / POINTS;
        Self { points: Vec::new(), stride, next: stride }
    }

    /// Keeps the state of `fluid`, which has made so many `transmissions`, if a point is due.
    pub fn offer(&mut self, fluid: &Fluid<'_>, transmissions: f64) {
        if transmissions <= self.next {
            return;
        }
        self.points.push((fluid.now(), pack(fluid.state())));
        if self.points.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() > MAX_BYTES {
            self.points = std::mem::take(&mut self.points).into_iter().skip(1).step_by(2).collect();
            self.stride *= 2.0;
        }
        self.next = transmissions + self.stride;
    }

    /// Returns how many points there are up to `time`. Times with the same count share their last point.
    pub fn count_until(&self, time: Time) -> usize {
        self.points.partition_point(|&(at, _)| at <= time)
    }

    /// Returns the model as it was at the last point up to `time`, or at the start.
    pub fn last_until<'a>(
        &self,
        time: Time,
        experiment: &'a Experiment,
    ) -> Result<Fluid<'a>, Error> {
        Ok(match self.points[..self.count_until(time)].last() {
            Some((_, bytes)) => {
                Fluid::from_state(experiment, unpack(bytes).expect("this process has packed it"))?
            }
            None => Fluid::new(experiment)?,
        })
    }
}

/// Serialises and compresses a state. The hosts of a job are much alike, so it shrinks manyfold.
pub(crate) fn pack(state: &impl serde::Serialize) -> Vec<u8> {
    let bytes = postcard::to_stdvec(state).expect("a state is plain data");
    zstd::encode_all(&bytes[..], 1).expect("writing to memory does not fail")
}

pub(crate) fn unpack<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(&zstd::decode_all(bytes).ok()?).ok()
}
