//! The search for a forwarding table, which finds the neighbours through which shortest paths leave a node.
//!
//! It visits one member of each class of twins, which stands for the others. Only the node itself and the
//! ends of links that are down may differ from their twins. These *exceptions* are visited one by one.

use std::collections::VecDeque;

use super::Topology;

/// The result of the search from one routing node. A *vertex* is a class without its exceptions, or one of
/// the exceptions. Those are numbered after the classes.
pub(super) struct FirstHops<'a> {
    topology: &'a Topology,
    own: u32,
    /// Each exception, after its class, in ascending order.
    exceptions: Vec<(u32, u32)>,
    /// How many words a set of neighbours takes, with one bit for each.
    words: usize,
    /// The set of each vertex. That of a class of neighbours has all of them.
    sets: Vec<u64>,
    distances: Vec<u32>,
}

/// How a routing node is reached.
pub(super) enum Way<'a> {
    /// By the links to it. It has this position among the neighbours.
    Direct(usize),
    /// Through any of this set of neighbours, which is empty if it cannot be reached.
    Through(&'a [u64]),
}

impl<'a> FirstHops<'a> {
    /// Searches from `own` through switches, along the hops for which `allows(near, far)` is true. That must
    /// treat twins alike, unless they are among the `exceptions`.
    pub fn new(
        topology: &'a Topology,
        own: u32,
        exceptions: impl Iterator<Item = u32>,
        allows: impl Fn(u32, u32) -> bool,
    ) -> Self {
        let twins = &*topology.twins;
        let with_class = |node: u32| (twins.class_of[node as usize], node);
        let mut exceptions = Vec::from_iter(exceptions.chain([own]).map(with_class));
        exceptions.sort_unstable();
        exceptions.dedup();
        let vertices = twins.classes.len() + exceptions.len();
        let words = topology.routing_nodes[own as usize].neighbours.len().div_ceil(64).max(1);
        let (sets, distances) = (vec![0; vertices * words], vec![u32::MAX; vertices]);
        let mut found = Self { topology, own, exceptions, words, sets, distances };
        found.search(allows);
        found
    }

    /// Returns whether all members of `class` are reached in one way, apart from the searching node itself.
    pub fn is_uniform(&self, class: u32) -> bool {
        self.distances[class as usize] != 1
            && self.exceptions_of(class).all(|(_, node)| node == self.own)
    }

    /// Returns how the members of a uniform `class` are reached.
    pub fn way_to_class(&self, class: u32) -> Way<'_> {
        Way::Through(self.set(class as usize))
    }

    pub fn way_to(&self, routing_node: u32) -> Way<'_> {
        let vertex = self.vertex_of(routing_node);
        match self.position_of(routing_node) {
            Some(position) if self.distances[vertex] == 1 => Way::Direct(position),
            _ => Way::Through(self.set(vertex)),
        }
    }

    /// Returns the position of `routing_node` among the neighbours, if it is one.
    pub fn position_of(&self, routing_node: u32) -> Option<usize> {
        let neighbours = &self.topology.routing_nodes[self.own as usize].neighbours;
        neighbours.binary_search_by_key(&routing_node, |&(far, _)| far).ok()
    }

    fn search(&mut self, allows: impl Fn(u32, u32) -> bool) {
        let twins = &*self.topology.twins;
        let (start, mut frontier) = (self.vertex_of(self.own), VecDeque::new());
        self.distances[start] = 0;
        let neighbours = &self.topology.routing_nodes[self.own as usize].neighbours;
        for (position, &(far, _)) in neighbours.iter().enumerate() {
            if allows(self.own, far) {
                let vertex = self.vertex_of(far);
                self.sets[vertex * self.words + position / 64] |= 1 << (position % 64);
                if std::mem::replace(&mut self.distances[vertex], 1) == u32::MAX {
                    frontier.push_back((vertex, far));
                }
            }
        }
        let (starts, vertices) = self.vertices_by_class();
        while let Some((from, near)) = frontier.pop_front() {
            let class = &twins.classes[twins.class_of[near as usize] as usize];
            let onward = if class.is_of_hosts { &[][..] } else { &class.neighbours };
            let (distance, words) = (self.distances[from] + 1, self.words);
            for &next in onward {
                for &(to, far) in &vertices[starts[next as usize]..starts[next as usize + 1]] {
                    if self.distances[to] < distance || !allows(near, far) {
                        continue;
                    }
                    if std::mem::replace(&mut self.distances[to], distance) == u32::MAX {
                        frontier.push_back((to, far));
                    }
                    for word in 0..words {
                        self.sets[to * words + word] |= self.sets[from * words + word];
                    }
                }
            }
        }
    }

    /// Lists the vertices class by class, each with one of its routing nodes. Returns where each class begins
    /// in that list, and the list.
    fn vertices_by_class(&self) -> (Vec<usize>, Vec<(usize, u32)>) {
        let (mut starts, mut vertices) = (vec![0], Vec::with_capacity(self.distances.len()));
        for (number, class) in self.topology.twins.classes.iter().enumerate() {
            let ordinary = class.members.iter().find(|&&it| self.vertex_of(it) == number);
            vertices.extend(ordinary.map(|&node| (number, node)));
            vertices.extend(self.exceptions_of(number as u32));
            starts.push(vertices.len());
        }
        (starts, vertices)
    }

    fn vertex_of(&self, routing_node: u32) -> usize {
        let twins = &self.topology.twins;
        let class = twins.class_of[routing_node as usize];
        let exception = self.exceptions.binary_search(&(class, routing_node));
        exception.map_or(class as usize, |index| twins.classes.len() + index)
    }

    /// Iterates over the vertex and the routing node of each exception in `class`.
    fn exceptions_of(&self, class: u32) -> impl Iterator<Item = (usize, u32)> {
        let first = self.exceptions.partition_point(|it| it.0 < class);
        let nodes = self.exceptions[first..].iter().take_while(move |it| it.0 == class);
        (self.topology.twins.classes.len() + first..).zip(nodes.map(|it| it.1))
    }

    fn set(&self, vertex: usize) -> &[u64] {
        &self.sets[vertex * self.words..][..self.words]
    }
}
