//! A window, and what both engines did in it.

use fabric_fluid::Signals;
use fabric_measure::Metrics;
use fabric_model::units::Time;
use serde::{Deserialize, Serialize};

use crate::progress::ProgressByPart;
use crate::span::Span;
use crate::window::WindowResult;

/// A time that gets packets.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Window {
    pub span: Span,
    pub purpose: String,
}

impl Window {
    /// Returns the [solo](crate::solo) of the load with this `tag`. It is the one kind of window without an end.
    pub fn solo(tag: &str) -> Self {
        Self { span: Span { from: Time::ZERO, until: Time::NEVER }, purpose: tag.to_owned() }
    }

    /// Returns the tag of its load, if it is a solo.
    pub fn solo_tag(&self) -> Option<&str> {
        (self.span.until == Time::NEVER).then_some(&self.purpose)
    }
}

/// One window under both engines.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub(crate) window: Window,
    /// The share of the window's traffic that both engines had. It is below 1 if the window was [thinned](crate::thinning).
    pub(crate) share: f64,
    pub(crate) fluid: ProgressByPart,
    /// What the fluid model had after the warm-up.
    pub(crate) fluid_signals: Signals,
    /// The figures of the fluid model, which only a solo has.
    pub(crate) fluid_figures: Metrics,
    pub(crate) packets: WindowResult,
}

impl Sample {
    /// Returns the sample of a span of a run with full coverage, which compares the engines by itself.
    pub(crate) fn of_span(window: Window, packets: WindowResult) -> Self {
        let (fluid, fluid_signals, fluid_figures) = Default::default();
        Self { window, share: 1.0, fluid, fluid_signals, fluid_figures, packets }
    }

    pub(crate) fn has_lossy_drops(&self) -> bool {
        self.packets.losses[1] > 0
    }

    /// Returns whether it is exact, and holds all of an `other` that is shorter.
    pub(crate) fn supersedes(&self, other: &Self) -> bool {
        self.is_exact()
            && self.window.span != other.window.span
            && self.window.span.contains(other.window.span)
    }

    /// Returns whether its packets are those of a packet run, because it has all the traffic from the start on.
    pub(crate) fn is_exact(&self) -> bool {
        self.window.span.from == Time::ZERO && self.share >= 1.0
    }
}
