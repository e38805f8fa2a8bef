//! Changes of a QP's route: after a fault, after a timeout, and at the start of a flowlet.

use fabric_model::fault::FaultKind;
use fabric_model::ids::{NodeId, PortId};
use fabric_model::schemes::CcEvent;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Qp;
use super::control::BYTES_PER_PICO;
use crate::clock::{NEVER, Picos, time};
use crate::completions::Completions;
use crate::context::Context;
use crate::routing::{Address, Route, by_hash};

/// The timers of a QP that has messages and no route.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Outage {
    pub retry_at: Picos,
    gives_up_at: Picos,
    /// A route that returns before this time is used at once, because a packet will take it and reveal any loss.
    /// After that, only a timeout makes the QP send again.
    sends_until: Picos,
    timeouts: u32,
    /// The offset up to which bytes had been posted when `sends_until` was worked out.
    end: u64,
}

impl Outage {
    /// Returns until when the QP waits for its timeout, or 0 if it waits only for a route.
    pub fn silent_until(&self) -> Picos {
        if self.sends_until == NEVER { 0 } else { self.retry_at }
    }
}

impl Qp {
    /// Gives the QP the route that the switches now choose. A NIC sees its own link fail, and then takes
    /// another port at once. Returns whether the QP's data has a route, and the same as before.
    pub fn follow_routes(&mut self, cx: &Context<'_>) -> bool {
        let net = cx.net;
        self.epoch = net.epoch;
        if self.outage.as_ref().is_some_and(|it| it.sends_until < cx.step.from) {
            return false;
        }
        // A flowlet keeps its ports while they work.
        let mut choose = |switch: NodeId, ports: &[PortId], hash: u32| {
            let is_in_use = |&port: &PortId| self.route.data.contains(&net.links.at(switch, port));
            let has_flowlets = net.fabric.settings.routing.balance.has_flowlets();
            let kept = has_flowlets.then(|| ports.iter().copied().find(is_in_use));
            kept.flatten().unwrap_or_else(|| by_hash(switch, ports, hash))
        };
        let mut route = net.routing.route(self.address, &net.links, &mut choose);
        let sees_it = !net.routing.works(self.address.src, self.address.port)
            || net.fabric.settings.nic.sprays_over_ports();
        if route.is_none() && sees_it {
            route = self.route_from_any_port(cx);
        }
        if route.is_some() {
            self.outage = None;
        } else if self.outage.is_none() && self.arrived < self.end {
            self.begin_outage(cx);
        }
        let is_unchanged = route.as_ref().is_some_and(|it| it.data == self.route.data);
        self.take_route(route.unwrap_or_default(), cx);
        if self.route.data.is_empty() {
            self.forget_if_crashed(cx);
        }
        is_unchanged
    }

    /// Takes the QP's bytes out of all queues, as must be done before it is dropped.
    pub fn leave_queues(&mut self, cx: &Context<'_>) {
        self.transit.clear(&self.route.data, self.class, cx);
    }

    /// Makes the QP go on from the last byte that has arrived.
    pub(super) fn lose_all_under_way(&mut self, cx: &Context<'_>) {
        self.leave_queues(cx);
        let missing = self.sent - self.arrived;
        self.control.in_flight = self.control.in_flight.saturating_sub(missing);
        self.rewind(missing);
        self.recovery = None;
    }

    /// If a crash has struck either host, the oldest message is sent again from its first byte.
    fn forget_if_crashed(&mut self, cx: &Context<'_>) {
        let Address { src, dst, .. } = self.address;
        if let Some(oldest) = self.messages.get(self.arriving as usize)
            && (is_crashed(src, cx) || is_crashed(dst, cx))
        {
            let before =
                self.arriving.checked_sub(1).map_or(0, |it| self.messages[it as usize].end);
            let first_byte = oldest.end - cx.net.on_wire(oldest.ready.message.bytes);
            // Interleaved messages have some of each other's offsets.
            self.arrived = first_byte.clamp(before, self.arrived);
            self.rewind(self.sent - self.arrived);
        }
    }

    /// Bytes stay in the queues that are also on the new `route`. Those in other queues are sent again.
    fn take_route(&mut self, route: Route, cx: &Context<'_>) {
        if route.data != self.route.data {
            let lost = self.transit.change_route(&self.route.data, &route.data, self.class, cx);
            let is_recovering = self.recovery.as_ref().is_some_and(|it| !it.is_over());
            if route.data.is_empty() || (lost > 0 && is_recovering) {
                self.lose_all_under_way(cx);
            } else {
                self.control.in_flight = self.control.in_flight.saturating_sub(lost);
                self.rewind(lost);
            }
            let [old, new] = [&self.route, &route].map(|it| it.data.get(1..).unwrap_or_default());
            self.control.change_links(old, new);
        }
        self.route = route;
        self.follow_bit_errors(cx);
        self.link = cx.net.links.at(self.address.src, self.address.port);
    }

    fn route_from_any_port(&mut self, cx: &Context<'_>) -> Option<Route> {
        let (net, Address { src, dst, port: own, .. }) = (cx.net, self.address);
        let mut ports = SmallVec::<[_; 8]>::from_iter(net.fabric.topology.ports_towards(src, dst));
        self.random.shuffle(&mut ports);
        std::iter::once(own).chain(ports).find_map(|port| {
            let route =
                net.routing.route(Address { port, ..self.address }, &net.links, &mut by_hash)?;
            self.address.port = port;
            Some(route)
        })
    }

    fn begin_outage(&mut self, cx: &Context<'_>) -> Outage {
        let (timers, now) = (cx.net.fabric.qp_timers(self.channel), cx.step.from);
        let gives_up_at = now + timers.give_up_after.as_picos();
        let retry_at = gives_up_at.min(now + timers.rto.as_picos());
        let outage = Outage {
            retry_at,
            gives_up_at,
            sends_until: self.sends_blindly_until(cx),
            timeouts: 0,
            end: self.end,
        };
        self.wait_in(outage, cx)
    }

    fn wait_in(&mut self, outage: Outage, cx: &Context<'_>) -> Outage {
        cx.board.last_retry.raise_to(outage.silent_until());
        **self.outage.insert(Box::new(outage))
    }

    /// Returns [`Outage::sends_until`] for a QP that gets no more answers from now on.
    fn sends_blindly_until(&self, cx: &Context<'_>) -> Picos {
        let routing = &cx.net.routing;
        let unsent = self.end - self.sent;
        let is_connected = routing.connects(self.address);
        if !is_connected {
            cx.board.has_disconnected.set(true);
        }
        // Switches pass lossless packets around until their routes have converged.
        let is_held = is_connected && cx.net.classes[usize::from(self.class)].is_lossless;
        // A sender that has crashed begins its messages again when it is back.
        let has_more = unsent > 0 || is_crashed(self.address.src, cx);
        let waits_for_link = has_more && !routing.works(self.address.src, self.address.port);
        let asks_for_credit = unsent > 0 && self.credit.is_some();
        if is_held || waits_for_link || asks_for_credit || self.wait_for_probe(0, cx).is_some() {
            return NEVER;
        }
        let bytes = (unsent as f64).min(self.control.window());
        let rate = self.control.rate().min(self.control.path.line_rate.as_bps() * BYTES_PER_PICO);
        cx.step.from.saturating_add((bytes / rate) as Picos)
    }

    /// Runs the timers of a QP that has messages and no route.
    pub(super) fn retry(&mut self, completions: &mut Completions, cx: &Context<'_>) {
        let outage = self.outage.as_deref().copied().unwrap_or_else(|| self.begin_outage(cx));
        if outage.retry_at >= cx.step.until {
            return self.send_new_messages(outage, cx);
        }
        self.outage = None;
        let (timers, is_over) =
            (cx.net.fabric.qp_timers(self.channel), outage.retry_at >= outage.gives_up_at);
        let route = match is_over {
            true if timers.counts_tries => None,
            // The last try uses all planes.
            true => self.route_from_any_port(cx),
            false => self.route_after_timeout(outage.timeouts, cx),
        };
        if let Some(route) = route {
            self.control.signal(cx.step.from, CcEvent::Loss, cx.net);
            return self.take_route(route, cx);
        }
        let next = if is_over { self.give_up(completions, cx) } else { Some(outage.gives_up_at) };
        if let Some(gives_up_at) = next {
            self.wait_in(
                Outage {
                    end: self.end,
                    retry_at: gives_up_at.min(outage.retry_at + timers.rto.as_picos()),
                    sends_until: self.sends_blindly_until(cx),
                    timeouts: outage.timeouts + 1,
                    gives_up_at,
                },
                cx,
            );
        }
    }

    /// Lets the messages that have been posted during an `outage` try the QP's route, if its window has room for them. If they get
    /// through, they reveal the loss of the earlier ones.
    fn send_new_messages(&mut self, outage: Outage, cx: &Context<'_>) {
        let unanswered = outage.end.saturating_sub(self.arrived) as f64;
        if outage.end == self.end
            || outage.sends_until == NEVER
            || unanswered >= self.control.window()
        {
            return;
        }
        let Some(route) = cx.net.routing.route(self.address, &cx.net.links, &mut by_hash) else {
            self.wait_in(Outage { end: self.end, ..outage }, cx);
            return;
        };
        self.outage = None;
        self.control.signal(cx.step.from, CcEvent::Loss, cx.net);
        self.take_route(route, cx);
    }

    /// Moves the QP to the next plane, as a timeout does with packets. If there is none, a QP that has had `earlier`
    /// timeouts takes another entropy value.
    fn route_after_timeout(&mut self, earlier: u32, cx: &Context<'_>) -> Option<Route> {
        let (net, Address { src, dst, port, .. }) = (cx.net, self.address);
        let works = |port| net.routing.works(src, port);
        if !works(port) || net.fabric.settings.nic.sprays_over_ports() {
            return self.route_from_any_port(cx);
        }
        let ports = net.fabric.topology.ports_of_next_plane((src, port), dst, works);
        if !ports.is_empty() {
            self.address.port = ports[self.random.below(ports.len())];
        } else if earlier > 0 {
            self.address.entropy = self.random.bits() as u16;
            return self.route_from_any_port(cx);
        }
        net.routing.route(self.address, &net.links, &mut by_hash)
    }

    /// Lets every switch choose anew for the QP, at random or among its least loaded ports.
    ///
    /// With packets, each choice sees the flowlets that have chosen before it. So this one comes after a drawn share of those that
    /// begin in the same step, which have filled the least loaded ports to a common level.
    pub(super) fn start_flowlet(&mut self, cx: &Context<'_>) {
        let (net, routing) = (cx.net, &cx.net.fabric.settings.routing);
        // Returns the port's reading without the flowlets that begin, and the share of it that the others among those take.
        let read = |switch: NodeId, port: PortId| {
            let link = net.links.at(switch, port);
            let (cell, starting) =
                (cx.board.link(link), cx.board.starting[link as usize].get(cx.step.number));
            let own = if self.route.data.contains(&link) { self.sent_in_step } else { 0 };
            let [load, others] = [
                cell.load.in_step(&cx.step).saturating_sub(starting),
                starting.saturating_sub(own),
            ]
            .map(|it| it as f64 / cell.capacity.max(1) as f64);
            let drain_time =
                cx.board.congested(link, self.class).map_or(0.0, |it| it.drain_time.get());
            let depth = f64::from(drain_time) / cx.step.length * cell.capacity as f64;
            let (queue, weight) =
                (depth / routing.adaptive.full_queue.as_f64(), routing.load_weight());
            (weight * load.min(1.0) + (1.0 - weight) * queue.min(1.0), others)
        };
        let band = |reading: f64| (reading * f64::from(routing.adaptive.bands)) as u32;
        let mut choose = |switch: NodeId, ports: &[PortId], _: u32| {
            if !routing.balance.is_adaptive() {
                return ports[self.random.below(ports.len())];
            }
            let (readings, others): (Vec<_>, Vec<_>) =
                ports.iter().map(|&it| read(switch, it)).unzip();
            let earlier = self.random.unit() * others.iter().sum::<f64>();
            let top = band(level(readings.clone(), earlier));
            let open = Vec::from_iter(ports.iter().zip(readings).filter(|it| band(it.1) <= top));
            *open[self.random.below(open.len())].0
        };
        if let Some(route) = net.routing.route(self.address, &net.links, &mut choose) {
            self.take_route(route, cx);
        }
    }
}

/// Returns the level to which an `amount` fills the lowest of these `readings`.
fn level(mut readings: Vec<f64>, amount: f64) -> f64 {
    readings.sort_by(f64::total_cmp);
    let (mut sum, mut level) = (amount, f64::INFINITY);
    for (count, &reading) in (1..).zip(&readings) {
        sum += reading;
        level = level.min(sum / f64::from(count));
    }
    level.max(readings[0])
}

fn is_crashed(host: NodeId, cx: &Context<'_>) -> bool {
    let mut crashes = cx.net.fabric.faults.iter().filter(|it| it.kind == FaultKind::Crash);
    crashes.any(|it| it.node == host && it.is_in_force(time(cx.step.from)))
}
