//! How a run's ports, queues and spans of time are named.

/// A node and one of its ports.
pub(super) type PortKey = (u32, u16);

/// One priority of a port: what has a queue, and can be paused.
pub(super) type EgressQueue = (PortKey, u8);

/// A span of simulated time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub from_ns: u64,
    pub until_ns: u64,
}

impl Span {
    pub fn at(at_ns: u64) -> Self {
        Self { from_ns: at_ns, until_ns: at_ns }
    }

    pub fn length_ns(self) -> u64 {
        self.until_ns.saturating_sub(self.from_ns)
    }

    pub fn overlap_ns(self, other: Self) -> u64 {
        self.until_ns.min(other.until_ns).saturating_sub(self.from_ns.max(other.from_ns))
    }

    pub fn touches(self, other: Self) -> bool {
        self.from_ns <= other.until_ns && other.from_ns <= self.until_ns
    }

    /// The least span that holds both.
    pub fn hull(self, other: Self) -> Self {
        let from_ns = self.from_ns.min(other.from_ns);
        Self { from_ns, until_ns: self.until_ns.max(other.until_ns) }
    }

    /// The same, begun earlier.
    pub fn with_lead(self, lead_ns: u64) -> Self {
        Self { from_ns: self.from_ns.saturating_sub(lead_ns), ..self }
    }

    /// Those of `items` that touch this span. They must be in order, at both their ends.
    pub fn among<T>(self, items: &[T], span_of: impl Fn(&T) -> Self) -> &[T] {
        let rest = &items[items.partition_point(|it| span_of(it).until_ns < self.from_ns)..];
        &rest[..rest.partition_point(|it| span_of(it).from_ns <= self.until_ns)]
    }
}
