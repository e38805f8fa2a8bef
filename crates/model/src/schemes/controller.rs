//! A scheme together with the state of one QP, for an engine that reports many events at a time.
//!
//! [`AnyScheme::on_event`](super::AnyScheme::on_event) finds the scheme's code for each event. A [`Task`] is compiled once for
//! each scheme, so what its events have in common is worked out once, and what the scheme does not read is left out.

use super::plugin::{self, Plugin};
use super::{CcEvent, Needs, Path, Scheme, SendLimits};
use crate::units::Time;

/// The congestion control of one QP.
pub trait Controller {
    /// Whether the scheme is a [plug-in](plugin).
    const IS_PLUGIN: bool;

    /// See [`Scheme::needs`]. It returns the same as `of_fabric`, but the compiler knows what a built-in scheme never needs.
    fn needs(&self, of_fabric: &Needs) -> Needs;
    /// Passes an `event` to the scheme.
    fn on_event(&mut self, now: Time, event: CcEvent<'_>);
    /// See [`Scheme::send_limits`].
    fn send_limits(&self) -> SendLimits;
    /// See [`Scheme::ignores_sent`].
    fn ignores_sent(&self) -> bool;
}

/// Work that an engine does with a [`Controller`]; see [`AnyScheme::run`](super::AnyScheme::run).
pub trait Task {
    /// What the work returns.
    type Output;

    /// Does the work.
    fn run(self, controller: impl Controller) -> Self::Output;
}

/// Runs a `task`. The references are arguments of a function of their own, so the compiler knows that they do not overlap.
#[inline(never)]
pub(super) fn run<S: Scheme, T: Task>(
    scheme: &S,
    state: &mut S::State,
    path: &Path,
    task: T,
) -> T::Output {
    task.run(BuiltIn { scheme, state, path })
}

pub(super) struct BuiltIn<'a, S: Scheme> {
    pub scheme: &'a S,
    pub state: &'a mut S::State,
    pub path: &'a Path,
}

impl<S: Scheme> Controller for BuiltIn<'_, S> {
    const IS_PLUGIN: bool = false;

    #[inline(always)]
    fn needs(&self, _: &Needs) -> Needs {
        self.scheme.needs(self.path.network_rtt)
    }

    #[inline(always)]
    fn on_event(&mut self, now: Time, event: CcEvent<'_>) {
        let (scheme, state, path) = (self.scheme, &mut *self.state, self.path);
        match event {
            CcEvent::Ack(ack) => scheme.on_ack(state, path, now, ack),
            CcEvent::Cnp => scheme.on_cnp(state, path, now),
            CcEvent::Grant(up_to) => scheme.on_grant(state, path, now, up_to),
            CcEvent::Sent(bytes) => scheme.on_sent(state, path, now, bytes),
            CcEvent::Loss => scheme.on_loss(state, path, now),
            CcEvent::Trim(trim) => scheme.on_trim(state, path, now, trim),
            CcEvent::Tick => scheme.on_tick(state, path, now),
            CcEvent::Rtt(rtt) => scheme.on_rtt(state, path, now, rtt),
        }
    }

    #[inline(always)]
    fn send_limits(&self) -> SendLimits {
        self.scheme.send_limits(self.state, self.path)
    }

    #[inline(always)]
    fn ignores_sent(&self) -> bool {
        self.scheme.ignores_sent(self.state)
    }
}

pub(super) struct PluggedIn<'a> {
    pub plugin: &'a Plugin,
    pub state: &'a mut plugin::State,
    pub path: &'a Path,
}

impl Controller for PluggedIn<'_> {
    const IS_PLUGIN: bool = true;

    fn needs(&self, of_fabric: &Needs) -> Needs {
        *of_fabric
    }

    fn on_event(&mut self, now: Time, event: CcEvent<'_>) {
        self.plugin.on_event(self.state, self.path, now, event);
    }

    fn send_limits(&self) -> SendLimits {
        self.state.send_limits()
    }

    fn ignores_sent(&self) -> bool {
        false
    }
}
