//! Reads a `topology.dot`, as Cumulus Linux's Prescriptive Topology Manager and NVIDIA Air take it: a
//! Graphviz graph with an edge for each cable, such as `"leaf1":"swp1" -- "gpu01":"eth2"`.

use std::collections::BTreeSet;

use graphviz_rust::dot_structures::{
    Attribute, EdgeTy, Graph, GraphAttributes, Id, NodeId, Port, Stmt, Vertex,
};

use super::cable::{Attributes, Cable, End, Plan};
use super::input::{Error, Source};
use super::notes::{Notes, first_of};

/// The parser backtracks, so each level of subgraphs can double its time.
const MAX_NESTING: usize = 6;

/// The attributes of each group give one quantity, so an edge's own replaces the graph's default for any of them.
const SAME_QUANTITY: [&[&str]; 2] = [&["rate", "speed"], &["length", "metres", "delay"]];

const EDGE: &str = r#"write each cable as "leaf1":"swp1" -- "gpu01":"eth2""#;

pub(super) fn recognises(text: &str) -> bool {
    let mut words =
        outside_quotes(text).map(|(_, character)| character).take(200).collect::<String>();
    words.retain(|character| character.is_ascii());
    let first = words.split(|it: char| !it.is_ascii_alphabetic()).find(|word| !word.is_empty());
    let is_keyword = |word| matches!(word, "graph" | "digraph" | "strict");
    first.is_some_and(is_keyword) && words.trim_start().starts_with(first.unwrap_or_default())
}

/// Iterates over the characters that are in no comment, string or HTML label, with their offsets.
/// Each of those must end exactly where the parser ends it, or it could hide subgraphs from the count.
fn outside_quotes(text: &str) -> impl Iterator<Item = (usize, char)> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        loop {
            let rest = &text[offset..];
            let character = rest.chars().next()?;
            let past_line = || rest.find(['\r', '\n']).map_or(rest.len(), |at| at + 1);
            offset += match character {
                '#' => past_line(),
                '/' if rest.starts_with("//") => past_line(),
                '/' if rest.starts_with("/*") => {
                    rest[2..].find("*/").map_or(rest.len(), |at| at + 4)
                }
                '"' => {
                    let mut is_escaped = false;
                    let closes = |it: char| {
                        let closes = it == '"' && !is_escaped;
                        is_escaped = it == '\\' && !is_escaped;
                        closes
                    };
                    rest[1..].find(closes).map_or(rest.len(), |at| at + 2)
                }
                '<' => {
                    let mut ends = rest.match_indices('>').map(|(at, _)| at + 1);
                    ends.find(|&at| after_white_space(&rest[at..]).starts_with('>'))
                        .unwrap_or(rest.len())
                }
                _ => {
                    offset += character.len_utf8();
                    return Some((offset - character.len_utf8(), character));
                }
            };
        }
    })
}

/// Skips only what the parser takes for white space.
fn after_white_space(mut text: &str) -> &str {
    while let Some(rest) = text.strip_prefix([' ', '\t', '\n']).or(text.strip_prefix("\r\n")) {
        text = rest;
    }
    text
}

pub(super) fn read<'a>(source: &'a Source, notes: &mut Notes) -> Result<Plan<'a>, Error> {
    let mut depth = 0_usize;
    for (offset, character) in outside_quotes(&source.text) {
        depth = (depth + usize::from(character == '{')).saturating_sub((character == '}').into());
        if depth > MAX_NESTING {
            let line = 1 + source.text[..offset].matches('\n').count();
            return Err(source.error(line, "subgraphs are nested too deeply", "flatten the graph"));
        }
    }
    let graph =
        graphviz_rust::parse(&source.text).map_err(|message| syntax_error(source, &message))?;
    let (Graph::Graph { stmts, .. } | Graph::DiGraph { stmts, .. }) = graph;
    let [named, unknown, of_graph] = Default::default();
    let mut reader = Reader { plan: Plan::of(source), named, unknown, of_graph };
    reader.read(&stmts, Default::default())?;
    if !reader.unknown.is_empty() {
        let (path, names) = (source.path.display(), first_of(12, reader.unknown));
        notes.left_out(format!("These attributes of cables in {path}: {names}."));
    }
    if !reader.of_graph.is_empty() {
        let (path, names) = (source.path.display(), first_of(12, reader.of_graph));
        notes.left_out(format!("These attributes of the whole graph in {path}: {names}."));
    }
    Ok(reader.plan)
}

/// Rewords a `message` of the parser, which has the line after an arrow, and the problem at its end.
fn syntax_error(source: &Source, message: &str) -> Error {
    let place =
        message.split_once("--> ").and_then(|(_, rest)| rest.lines().next()?.split_once(':'));
    let (line, column) = place.unwrap_or(("1", "1"));
    let problem = message.rsplit_once("= ").map_or("", |(_, problem)| problem);
    let problem = format!("this is not Graphviz at column {column}: {problem:.80}");
    source.error(
        line.parse().unwrap_or(1),
        problem,
        &format!("{EDGE}, and close the graph with }}"),
    )
}

struct Reader<'a> {
    plan: Plan<'a>,
    /// The devices that have been named so far.
    named: BTreeSet<String>,
    /// The attributes of the graph and of its subgraphs, none of which means anything here.
    of_graph: BTreeSet<String>,
    /// The attributes of edges that mean nothing here.
    unknown: BTreeSet<String>,
}

impl Reader<'_> {
    /// Reads the `statements` of a graph, whose nodes and edges start with these default attributes.
    fn read(&mut self, statements: &[Stmt], defaults: [Attributes; 2]) -> Result<(), Error> {
        let [mut of_nodes, mut of_edges] = defaults;
        let with = |defaults: &Attributes, own: &[Attribute]| {
            let own = own.iter().map(|it| (text_of(&it.0).to_lowercase(), text_of(&it.1)));
            defaults.clone().into_iter().chain(own).collect::<Attributes>()
        };
        for statement in statements {
            match statement {
                Stmt::GAttribute(GraphAttributes::Node(own)) => of_nodes = with(&of_nodes, own),
                Stmt::GAttribute(GraphAttributes::Edge(own)) => of_edges = with(&of_edges, own),
                Stmt::GAttribute(GraphAttributes::Graph(own)) => {
                    self.of_graph.extend(own.iter().map(|it| text_of(&it.0)));
                }
                Stmt::Attribute(own) => _ = self.of_graph.insert(text_of(&own.0)),
                Stmt::Subgraph(it) => self.read(&it.stmts, [of_nodes.clone(), of_edges.clone()])?,
                Stmt::Node(node) => {
                    let name = self.end(&node.id)?.device;
                    self.named.insert(name.clone());
                    self.plan.devices.push((name, with(&of_nodes, &node.attributes)));
                }
                Stmt::Edge(edge) => {
                    let own = with(&Attributes::new(), &edge.attributes);
                    let mut attributes = of_edges.clone();
                    for group in
                        SAME_QUANTITY.iter().filter(|it| it.iter().any(|&it| own.contains_key(it)))
                    {
                        attributes.retain(|name, _| !group.contains(&name.as_str()));
                    }
                    attributes.extend(own);
                    match &edge.ty {
                        EdgeTy::Pair(a, b) => self.add_cable([a, b], &attributes, &of_nodes)?,
                        EdgeTy::Chain(all) => {
                            for pair in all.windows(2) {
                                self.add_cable([&pair[0], &pair[1]], &attributes, &of_nodes)?;
                            }
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Adds a cable. As in Graphviz, a device that it is the first to name gets the defaults `of_nodes`.
    fn add_cable(
        &mut self,
        ends: [&Vertex; 2],
        attributes: &Attributes,
        of_nodes: &Attributes,
    ) -> Result<(), Error> {
        let source = self.plan.source;
        let [Vertex::N(a), Vertex::N(b)] = ends else {
            return Err(source.error(
                source.line_of(&["subgraph"]),
                "a cable ends at a subgraph",
                EDGE,
            ));
        };
        let mut cable = Cable::between(self.end(a)?, self.end(b)?);
        for (name, value) in attributes {
            match cable.set(name, value) {
                Ok(true) => {}
                Ok(false) => _ = self.unknown.insert(name.clone()),
                Err((problem, remedy)) => {
                    return Err(source.error(source.line_of(&[name, value]), problem, remedy));
                }
            }
        }
        for End { device, .. } in &cable.ends {
            if self.named.insert(device.clone()) && !of_nodes.is_empty() {
                self.plan.devices.push((device.clone(), of_nodes.clone()));
                self.plan.has_implied_devices = true;
            }
        }
        self.plan.cables.push(cable);
        Ok(())
    }

    fn end(&self, NodeId(id, port): &NodeId) -> Result<End, Error> {
        let port = port
            .as_ref()
            .and_then(|Port(id, compass)| id.as_ref().map(text_of).or(compass.clone()));
        // Graphviz reads `leaf-1` as the two names `leaf` and `-1`.
        if let Id::Plain(number) = id
            && number.starts_with(['-', '.'])
        {
            let (source, problem) =
                (self.plan.source, format!("`{number}` is read as a name of its own"));
            return Err(source.error(
                source.line_of(&[number]),
                problem,
                "put names that have hyphens or dots in quotes",
            ));
        }
        let name = text_of(id);
        Ok(match name.split_once(':').filter(|_| port.is_none()) {
            Some((device, port)) => End::new(device, Some(port)),
            None => End::new(&name, port.as_deref()),
        })
    }
}

fn text_of(id: &Id) -> String {
    let (Id::Escaped(text) | Id::Plain(text) | Id::Html(text) | Id::Anonymous(text)) = id;
    text.trim_matches('"').to_owned()
}
