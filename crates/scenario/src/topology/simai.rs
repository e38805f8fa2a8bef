//! The topology files of SimAI. They are HPCC's files with a longer first line, and with NVSwitches
//! listed before the network's switches.
//!
//! An NVSwitch is not simulated as a node. The GPUs that it joins become a scale-up domain, and the
//! switches after it are renumbered to close the gap. GPUs keep their ids.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fabric_model::ids::NodeId;
use fabric_model::topology::{GpuArchitecture, Link, ScaleUp, Topology};
use fabric_model::units::Rate;

use super::check_size;
use super::hpcc::{Words, check_routes};
use crate::error::Error;
use crate::source::Source;
use crate::token::Token;

const FIRST_LINE: &str =
    "<nodes> <GPUs per server> <NVSwitches> <network switches> <links> <GPU type>";

/// Returns whether the first line has SimAI's six fields, of which the last is a name. HPCC's files may
/// have any number of fields on their first line, but no name among the first six.
pub(super) fn recognises(source: &Arc<Source>) -> bool {
    let first_line = source.lines().find(|line| line.words().next().is_some());
    let fields = Vec::from_iter(first_line.into_iter().flat_map(Token::words).take(7));
    let starts_with = |field: &Token, test: fn(char) -> bool| field.text.starts_with(test);
    fields.len() == 6
        && fields[..5].iter().all(|field| starts_with(field, |it| it.is_ascii_digit()))
        && starts_with(&fields[5], char::is_alphabetic)
}

/// Whatever follows the declared links is left out, as it is by SimAI. `change` applies the scenario's
/// overrides to the links of the network.
pub(super) fn read(
    source: &Arc<Source>,
    change: impl FnOnce(&mut [Link]) -> Result<(), Error>,
    warnings: &mut Vec<String>,
) -> Result<Topology, Error> {
    let mut words = Words::new(source, FIRST_LINE);
    let first = words.next("counts")?;
    let nodes: u64 = first.whole("a number of nodes")?;
    let server_size_word = words.next("counts")?;
    let server_size: u32 = server_size_word.whole("a number of GPUs")?;
    let nv_switches: u32 = words.next("counts")?.whole("a number of NVSwitches")?;
    let network_switches: u32 = words.next("counts")?.whole("a number of switches")?;
    let link_count = words.next("counts")?.whole("a number of links")?;
    let architecture = architecture_of(words.next("counts")?, warnings);
    first.read(|_| Ok(check_size(nodes, network_switches.into(), link_count, &[])?))?;
    let gpus = nodes.saturating_sub(u64::from(nv_switches) + u64::from(network_switches)) as u32;
    if gpus == 0 {
        let remedy = format!("count the GPUs among the nodes; the line is {FIRST_LINE}");
        return Err(
            Error::new("the switches leave no node to be a GPU", remedy).at(&first.location())
        );
    }
    if !gpus.is_multiple_of(server_size) {
        let problem = format!("{gpus} GPUs do not fill servers of {server_size}");
        let remedy = format!("check the counts; the line is {FIRST_LINE}");
        return Err(Error::new(problem, remedy).at(&server_size_word.location()));
    }

    let mut is_listed = vec![false; nodes as usize];
    let mut is_nv_switch = vec![false; nodes as usize];
    for position in 0..nv_switches + network_switches {
        let (word, switch) = words.switch(&mut is_listed)?;
        if switch.0 < gpus {
            let problem = format!("switch {switch} has the id of a GPU");
            let remedy = format!("number the GPUs from 0, and the switches from {gpus}");
            return Err(Error::new(problem, remedy).at(&word.location()));
        }
        is_nv_switch[switch.index()] = position < nv_switches;
    }

    let mut network = Vec::new();
    let mut nv_links = NvLinks { architecture, by_gpu: BTreeMap::new() };
    for (word, link) in words.links(link_count, nodes)? {
        match [link.a, link.b].map(|end| is_nv_switch[end.index()]) {
            [false, false] => network.push(link),
            [false, true] if link.a.0 < gpus => nv_links.add(word, link.a, link.b, link)?,
            [true, false] if link.b.0 < gpus => nv_links.add(word, link.b, link.a, link)?,
            _ => {
                let problem = "a link from an NVSwitch to another switch is not supported";
                let remedy = "link every GPU of a domain to each of that domain's NVSwitches";
                return Err(Error::new(problem, remedy).at(&word.location()));
            }
        }
    }
    warnings.extend(words.warning_of_further_links(nodes));

    let mut kept = 0;
    let renumber = |&is_removed: &bool| {
        let id = NodeId(kept);
        kept += u32::from(!is_removed);
        id
    };
    let new_ids = Vec::from_iter(is_nv_switch.iter().map(renumber));
    for link in &mut network {
        link.a = new_ids[link.a.index()];
        link.b = new_ids[link.b.index()];
    }
    change(&mut network)?;
    let is_switch = Vec::from_iter((0..kept).map(|node| node >= gpus));
    let hosts = Vec::from_iter((0..gpus).map(NodeId));
    let servers = hosts.chunks(server_size as usize).map(<[_]>::to_vec).collect();
    let ids_in_file = (0..nodes as u32).filter(|&id| !is_nv_switch[id as usize]).collect();
    let topology =
        Topology::new(&is_switch, &network).with_servers(servers).with_ids_in_file(ids_in_file);
    first.read(|_| check_routes(&topology))?;
    nv_links.into_domains_of(topology)
}

/// Returns the architecture of the type of `gpu` that the first line names. NCCL's tuner has limits for each.
fn architecture_of(gpu: Token, warnings: &mut Vec<String>) -> GpuArchitecture {
    let name = gpu.text.to_uppercase();
    let is_any = |kinds: &[&str]| kinds.iter().any(|kind| name.contains(kind));
    if is_any(&["A100", "A800"]) {
        return GpuArchitecture::Ampere;
    } else if is_any(&["B100", "B200", "B300"]) {
        return GpuArchitecture::Blackwell;
    } else if !is_any(&["H100", "H800", "H20"]) {
        warnings.push(format!(
            "{}: `{:.40}` is no known type of GPU, so NCCL chooses its algorithms as for an H100",
            gpu.location(),
            gpu.text.escape_debug().to_string()
        ));
    }
    GpuArchitecture::Hopper
}

/// The links between GPUs and NVSwitches.
struct NvLinks<'a> {
    architecture: GpuArchitecture,
    by_gpu: BTreeMap<NodeId, GpuLinks<'a>>,
}

/// All of one GPU's links to NVSwitches.
struct GpuLinks<'a> {
    /// The start of the first link's record, at which errors point.
    word: Token<'a>,
    nv_switches: BTreeSet<NodeId>,
    together: ScaleUp,
}

impl<'a> NvLinks<'a> {
    fn add(
        &mut self,
        word: Token<'a>,
        gpu: NodeId,
        nv_switch: NodeId,
        link: Link,
    ) -> Result<(), Error> {
        if link.cable.loss > 0.0 {
            let problem = "loss on a link to an NVSwitch is not supported";
            return Err(Error::new(problem, "set its loss to 0").at(&word.location()));
        }
        // A transfer crosses two links, one to the NVSwitch and one from it.
        let latency = link.cable.delay * 2;
        if latency.as_nanos() == 0 {
            let problem = "this link to an NVSwitch takes no time";
            return Err(Error::new(problem, "give it a delay of 1ns or more").at(&word.location()));
        }
        let together = ScaleUp {
            rate: Rate::default(),
            latency,
            nvls_efficiency: None,
            architecture: self.architecture,
        };
        let none = || GpuLinks { word, nv_switches: BTreeSet::new(), together };
        let links = self.by_gpu.entry(gpu).or_insert_with(none);
        if links.together.latency != latency {
            return Err(unlike(gpu, word));
        }
        links.nv_switches.insert(nv_switch);
        links.together.rate += link.cable.rate;
        Ok(())
    }

    /// Makes a domain of each set of GPUs that have the same NVSwitches.
    fn into_domains_of(self, topology: Topology) -> Result<Topology, Error> {
        let Some(scale_up) = self.by_gpu.values().next().map(|it| it.together) else {
            return Ok(topology);
        };
        let mut domains = BTreeMap::<_, Vec<_>>::new();
        let mut is_taken = BTreeSet::new();
        for (gpu, GpuLinks { word, nv_switches, together }) in self.by_gpu {
            if together != scale_up {
                return Err(unlike(gpu, word));
            }
            if !domains.contains_key(&nv_switches)
                && !nv_switches.iter().all(|&it| is_taken.insert(it))
            {
                let problem =
                    format!("GPU {gpu} shares only some of its NVSwitches with another GPU");
                let remedy = "link every GPU of a domain to each of that domain's NVSwitches";
                return Err(Error::new(problem, remedy).at(&word.location()));
            }
            domains.entry(nv_switches).or_default().push(gpu);
        }
        let mut domains = Vec::from_iter(domains.into_values());
        domains.sort();
        Ok(topology.with_domains(domains, scale_up))
    }
}

fn unlike(gpu: NodeId, word: Token) -> Error {
    let problem =
        format!("GPU {gpu}'s links to NVSwitches differ from the others in rate or delay");
    let remedy = "make them alike; scale-up domains of different speeds are not supported";
    Error::new(problem, remedy).at(&word.location())
}
