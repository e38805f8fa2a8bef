//! Finds what a transfer waited for, from what its links were doing meanwhile.
//!
//! Each link of its path, and each cut that it crosses, was for some of the time sending, paused
//! or out of service. The one that was so for longest is the bottleneck, and its time is divided
//! among the kinds of wait. `idle` deals with the time for which even the bottleneck was free.

use fabric_measure::phrases::{counted, percent};
use fabric_measure::units::{Bytes, GigabitsPerSecond, Nanos};
use fabric_model::settings::Balance;

use super::Context;
use super::context::Resource;
use super::costs::Costs;
use super::cuts::Cut;
use super::outages::describe;
use super::pause_origins::{of_transfer, slow_receiver};
use super::transfer::Transfer;
use super::usage::Usage;
use crate::Cause;
use crate::keys::PortKey;
use crate::run_index::Port;

/// Of a cut with more links than this, only this many are examined for pauses.
const MAX_LINKS_EXAMINED: usize = 8;

/// What one link or cut did during a transfer. Times are those that its bytes take at its rate.
pub(super) struct Occupancy<'a> {
    pub resource: Resource,
    usage: &'a Usage,
    bytes_per_ns: f64,
    /// For the transfer itself and the rest of its load.
    same_load_ns: f64,
    /// For all traffic.
    busy_ns: f64,
    /// What pauses, faults and a slow receiver added to that.
    stalls: Costs,
}

impl Occupancy<'_> {
    pub fn total_ns(&self) -> f64 {
        self.busy_ns + self.stalls.total()
    }
}

/// A transfer, with what is known of its links.
pub(super) struct BottleneckAnalysis<'a> {
    pub cx: &'a Context<'a>,
    pub transfer: &'a Transfer,
    /// The cuts that it crosses, and the links of its path.
    pub occupancies: Vec<Occupancy<'a>>,
}

/// The resources to measure for a transfer.
pub(super) fn resources(cx: &Context, transfer: &Transfer) -> Vec<Resource> {
    let (src, dst) = transfer.hosts();
    let cuts = cx.cuts.between(src, dst).into_iter().map(Resource::Cut);
    cuts.chain(transfer.path.iter().copied().map(Resource::Link)).collect()
}

impl<'a> BottleneckAnalysis<'a> {
    /// `usages` are those of the transfer's [`resources`].
    pub fn new(cx: &'a Context<'a>, transfer: &'a Transfer, usages: &'a [Usage]) -> Self {
        let mut analysis = Self { cx, transfer, occupancies: Vec::new() };
        for (resource, usage) in resources(cx, transfer).into_iter().zip(usages) {
            let bytes_per_ns = cx.bytes_per_ns(resource);
            let own_bytes = if transfer.is_ack { 0.0 } else { transfer.delivered_bytes(cx) };
            let same_load_ns = (own_bytes + usage.same_load.bytes as f64) / bytes_per_ns;
            let busy_ns = same_load_ns + usage.other_loads.bytes as f64 / bytes_per_ns;
            let stalls = match resource {
                Resource::Cut(cut) => analysis.stalls_of_cut(cut, busy_ns),
                Resource::Link(port_key) => analysis.stalls_of_link(port_key),
            };
            analysis.occupancies.push(Occupancy {
                resource,
                usage,
                bytes_per_ns,
                same_load_ns,
                busy_ns,
                stalls,
            });
        }
        analysis
    }

    pub fn length_ns(&self) -> f64 {
        self.transfer.span.length_ns() as f64
    }

    pub fn bottleneck(&self) -> Option<&Occupancy<'a>> {
        self.occupancies.iter().max_by(|a, b| a.total_ns().total_cmp(&b.total_ns()))
    }

    pub fn is_on_the_way(&self, port: Port) -> bool {
        let (src, dst) = self.transfer.hosts();
        if self.transfer.path.is_empty() {
            self.cx
                .cuts
                .between(src, dst)
                .iter()
                .any(|&cut| self.cx.cuts.contains(cut, port.node, port.peer))
        } else {
            self.transfer.path.contains(&(port.node, port.port))
        }
    }

    fn stalls_of_link(&self, port_key: PortKey) -> Costs {
        let (cx, transfer) = (self.cx, self.transfer);
        let mut costs = of_transfer(cx, transfer, port_key, |port| self.is_on_the_way(port));
        if let Some((time_ns, fault)) = cx.outages.during(port_key, transfer.span) {
            // If there is another way, routes move to it soon after the fault begins.
            let (src, dst) = transfer.hosts();
            let rerouted_ns =
                fault.from_ns.saturating_add(cx.fabric.settings.routing.reconvergence.as_nanos());
            let until_rerouted_ns = rerouted_ns.saturating_sub(transfer.span.from_ns);
            let time_ns = if cx.cuts.has_alternative(src, dst, port_key) {
                time_ns.min(until_rerouted_ns)
            } else {
                time_ns
            };
            // A frozen node also pauses its peers, and that time must not count twice.
            costs.add(Cause::Fault, time_ns as f64 - costs.amount(Cause::Fault), || {
                describe(fault, cx.run_index)
            });
        }
        costs
    }

    fn stalls_of_cut(&self, cut: Cut, busy_ns: f64) -> Costs {
        let (cx, transfer) = (self.cx, self.transfer);
        let mut costs = Costs::default();
        if transfer.path.is_empty() {
            let links = cx.cuts.links(cut);
            let step = links.len().div_ceil(MAX_LINKS_EXAMINED).max(1);
            let examined = links.step_by(step);
            let share = 1.0 / examined.len() as f64;
            for port_key in examined {
                costs.add_scaled(
                    &of_transfer(cx, transfer, port_key, |port| self.is_on_the_way(port)),
                    share,
                );
            }
        }
        if let Some((host, receive_rate)) = cx.cuts.host_of(cut).zip(cx.cuts.slow_receive_rate(cut))
        {
            let extra_ns = busy_ns * (cx.cuts.bytes_per_ns(cut) / receive_rate - 1.0);
            let uncounted_ns = extra_ns - costs.amount(Cause::SlowReceiver);
            costs.add(Cause::SlowReceiver, uncounted_ns, || {
                slow_receiver(cx, host).unwrap_or_default()
            });
        }
        if let Some(loss) = cx.capacity_lost(cut, transfer.span) {
            // With some links left, the same bytes take longer. With none, nothing moves.
            let extra_ns = match loss.is_total {
                true => loss.share * self.length_ns(),
                false => busy_ns * loss.share / (1.0 - loss.share),
            };
            costs.add(Cause::Fault, extra_ns - costs.amount(Cause::Fault), || {
                loss.describe(cx, cut)
            });
        }
        costs
    }

    /// The cut that a link of the path is part of, and which has other links.
    fn cut_around(&self, port_key: PortKey) -> Option<&Occupancy<'a>> {
        let port = self.cx.run_index.link(port_key)?.port;
        let cuts = &self.cx.cuts;
        self.occupancies.iter().find(|it| match it.resource {
            Resource::Cut(cut) => {
                cuts.contains(cut, port.node, port.peer) && cuts.links(cut).len() > 1
            }
            Resource::Link(_) => false,
        })
    }

    /// The time for which a cut would have been busy with the transfer's own load, had that been
    /// spread evenly. Connections on the emptier links ran faster than they then would have, so
    /// their number limits what their bytes suggest.
    fn evenly_spread_ns(&self, cut: &Occupancy) -> f64 {
        let in_cut = |link: &&Occupancy| match link.resource {
            Resource::Link(port_key) => {
                self.transfer.path.contains(&port_key)
                    && self.cut_around(port_key).is_some_and(|it| it.resource == cut.resource)
            }
            Resource::Cut(_) => false,
        };
        let Some(link) = self.occupancies.iter().find(in_cut) else { return cut.same_load_ns };
        let density =
            |it: &Occupancy| (it.usage.same_load.connections + 1) as f64 / it.bytes_per_ns;
        cut.same_load_ns.min(link.same_load_ns * density(cut) / density(link))
    }

    /// The nanoseconds of the wait that the bottleneck explains, which is never more than the wait.
    pub fn costs(&self) -> Costs {
        let mut costs = Costs::default();
        let Some(bottleneck) = self.bottleneck() else { return costs };
        let serialisation_ns = self.transfer.serialisation_ns;

        // The load needs this much of its fullest cut, however its packets are routed.
        let cuts = self.occupancies.iter().filter(|it| matches!(it.resource, Resource::Cut(_)));
        let fullest =
            cuts.map(|cut| (self.evenly_spread_ns(cut), cut)).max_by(|a, b| a.0.total_cmp(&b.0));
        let (needed_ns, fullest) = fullest.unwrap_or((0.0, bottleneck));
        self.add_own_load(&mut costs, needed_ns - serialisation_ns, fullest);
        let mut counted_ns = needed_ns.max(serialisation_ns);

        let (src, dst) = self.transfer.hosts();
        let siblings = match bottleneck.resource {
            Resource::Link(port_key) if bottleneck.busy_ns > counted_ns => self
                .cut_around(port_key)
                .filter(|_| self.cx.cuts.has_alternative(src, dst, port_key)),
            _ => None,
        };
        let same_load_ns = (bottleneck.same_load_ns - counted_ns).max(0.0);
        counted_ns += same_load_ns;
        let other_loads_ns = (bottleneck.busy_ns - counted_ns).max(0.0);
        counted_ns += other_loads_ns;
        let mut collided_ns = 0.0;
        match siblings {
            Some(cut) => {
                // Another hash would have avoided other loads only as far as other links were free.
                let others_ns = (cut.busy_ns * cut.bytes_per_ns
                    - bottleneck.busy_ns * bottleneck.bytes_per_ns)
                    / (cut.bytes_per_ns - bottleneck.bytes_per_ns);
                collided_ns =
                    other_loads_ns * (1.0 - others_ns / bottleneck.busy_ns).clamp(0.0, 1.0);
                costs.add(Cause::PathCollisions, same_load_ns + collided_ns, || {
                    self.imbalance(bottleneck, cut)
                });
            }
            None => self.add_own_load(&mut costs, same_load_ns, bottleneck),
        }
        costs.add(Cause::OtherTraffic, other_loads_ns - collided_ns, || {
            let tag = bottleneck.usage.largest_other.as_ref().map_or("", |(_, tag)| tag);
            let (src, dst) = self.cx.pair((src, dst));
            let acks = if self.transfer.is_ack { " an ACK" } else { "" };
            format!(
                "While {src} sent{acks} to {dst}, other loads such as `{tag}` put {} on {}, \
                 which took {} of its time.",
                Bytes((bottleneck.busy_ns - bottleneck.same_load_ns) * bottleneck.bytes_per_ns),
                self.cx.name(bottleneck.resource),
                self.share_of_time(bottleneck.busy_ns - bottleneck.same_load_ns),
            )
        });

        // The bottleneck's stalls cost nothing while the fullest cut had work to do anyway.
        let stalled_ns = bottleneck.stalls.total();
        let visible_ns = (bottleneck.total_ns() - counted_ns).clamp(0.0, stalled_ns);
        costs.add_scaled(&bottleneck.stalls, visible_ns / stalled_ns);

        let mut fitted = Costs::default();
        fitted.add_scaled(&costs, (self.transfer.excess_ns() / costs.total()).min(1.0));
        fitted
    }

    /// Adds time for which the transfer waited for the rest of its own load at `occupancy`.
    fn add_own_load(&self, costs: &mut Costs, time_ns: f64, occupancy: &Occupancy) {
        let (name, connections) =
            (|| self.cx.name(occupancy.resource), occupancy.usage.same_load.connections + 1);
        costs.add(Cause::LineRate, time_ns, || {
            format!(
                "In {}, this load put {} from {} on {}, which at {} took {} of that time.",
                Nanos(self.length_ns()),
                Bytes(occupancy.same_load_ns * occupancy.bytes_per_ns),
                counted(connections, "connection"),
                name(),
                GigabitsPerSecond(8.0 * occupancy.bytes_per_ns),
                self.share_of_time(occupancy.same_load_ns)
            )
        });
    }

    /// Says how much more `link` carried than the others of its `cut`.
    fn imbalance(&self, link: &Occupancy, cut: &Occupancy) -> String {
        let links = match cut.resource {
            Resource::Cut(cut) => self.cx.cuts.links(cut).map(Resource::Link).collect(),
            Resource::Link(_) => Vec::new(),
        };
        let fastest = links.into_iter().map(|it| self.cx.bytes_per_ns(it)).fold(0.0, f64::max);
        let slowness = if link.bytes_per_ns < fastest {
            let [own, fastest] = [link.bytes_per_ns, fastest].map(|it| GigabitsPerSecond(8.0 * it));
            format!(" That link runs at {own}, and the fastest of them at {fastest}.")
        } else {
            String::new()
        };
        let chooser = match self.cx.fabric.settings.routing.balance {
            Balance::Flowlet => "Flowlet switching",
            Balance::AdaptiveFlowlet | Balance::AdaptivePacket => "Adaptive routing",
            Balance::Spray => "Spraying",
            Balance::Ecmp if self.cx.fabric.settings.has_one_path_per_qp() => "The hash",
            Balance::Ecmp => "The NICs' choice of entropy values",
        };
        let load = counted(link.usage.total().connections + 1, "connection");
        format!(
            "{chooser} put {load} on {}, which was busy for {} of the time, while {} were busy for \
             {} on average.{slowness}",
            self.cx.name(link.resource),
            self.share_of_time(link.busy_ns),
            self.cx.name(cut.resource),
            self.share_of_time(cut.busy_ns)
        )
    }

    pub fn share_of_time(&self, time_ns: f64) -> String {
        percent((time_ns / self.length_ns()).min(1.0))
    }
}
