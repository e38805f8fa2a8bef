//! Decides what each device is, what the scenario calls it, and in which order the devices get their ids.
//!
//! No format says which devices are switches, so this weighs the evidence, and reports what it guessed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use fabric_model::topology::DeviceName;
use itertools::Itertools;

use super::cable::{Attributes, Cable, End, Part, natural_key};
use super::cabling::{Cabling, networks};
use super::input::Error;
use super::management;
use super::notes::{Notes, counted, some_of};
use super::sonic::Switches;

/// A host with at least this many cables is taken for a server with a NIC for each GPU. One with fewer is
/// taken for a host whose NIC has several ports.
const MIN_SERVER_NICS: usize = 4;

/// The hosts of the one switch that stands in for a fabric of which the files say nothing.
const STAND_IN_HOSTS: usize = 16;

/// What a device is. Without an order from the files, devices get their ids in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Role {
    Server,
    Host,
    Storage,
    Switch,
    StorageSwitch,
}

impl Role {
    pub fn is_switch(self) -> bool {
        self >= Self::Switch
    }
}

pub(super) struct Device {
    /// What the scenario calls it, which is what the files do if that is allowed.
    pub name: String,
    pub role: Role,
    pub attributes: Attributes,
    /// The ports that have cables, in order.
    ports: Vec<String>,
    /// For a server, the part that has each of those.
    parts: BTreeMap<String, Part>,
    /// For a switch, a label that it shares with all those that cables between switches join it to.
    pub network: String,
}

pub(super) struct Devices {
    /// The devices, by the names that the files have for them.
    all: BTreeMap<String, Device>,
    /// Those names, in the order of the devices' ids.
    order: Vec<String>,
    /// Whether the cables are an export's, and so are listed in the order of each node's ports.
    pub has_ordered_cables: bool,
}

/// The far end of each device's cables, by the port at the near end.
type Neighbours = BTreeMap<String, Vec<(String, String)>>;

fn neighbours(cables: &[Cable]) -> Neighbours {
    let mut all = Neighbours::new();
    for Cable { ends: [a, b], .. } in cables {
        for (near, far) in [(a, b), (b, a)] {
            all.entry(near.device.clone())
                .or_default()
                .push((near.port().into(), far.device.clone()));
        }
    }
    all
}

impl Devices {
    /// Works them out. This removes the cables that are not part of the fabric, and adds hosts if there
    /// are none.
    pub fn of(
        cabling: &mut Cabling,
        switches: &Switches,
        notes: &mut Notes,
    ) -> Result<Self, Error> {
        remove_unused_cables(cabling, switches, notes)?;
        let mut roles = roles(cabling, switches, notes);
        let hosts = Vec::from_iter(roles.iter().filter(|it| !it.1.is_switch()).map(|it| it.0));
        if hosts.len() < 2 && !hosts.iter().any(|name| is_exported_server(name, cabling)) {
            add_hosts(&mut cabling.cables, &mut roles, switches, notes)?;
        }
        let neighbours = neighbours(&cabling.cables);
        let uncabled = cabling.declared.keys().chain(switches.names());
        let uncabled = Vec::from_iter(uncabled.filter(|&name| !neighbours.contains_key(name)));
        if !uncabled.is_empty() {
            notes.left_out(format!("Devices with no cable in the fabric: {}.", some_of(uncabled)));
        }
        let device = |(name, cables): (&String, &Vec<(String, String)>)| {
            let ports =
                cables.iter().map(|(port, _)| port).sorted_by_cached_key(|it| natural_key(it));
            let device = Device {
                name: name.clone(),
                role: roles[name],
                attributes: cabling.declared.get(name).map(|it| it.1.clone()).unwrap_or_default(),
                ports: ports.cloned().collect(),
                parts: BTreeMap::new(),
                network: String::new(),
            };
            (name.clone(), device)
        };
        let all = neighbours.iter().map(device).collect();
        let mut devices = Self { all, order: Vec::new(), has_ordered_cables: false };
        devices.find_servers(&cabling.cables, notes);
        devices.find_networks(&cabling.cables, &neighbours);
        devices.choose_order(&neighbours, cabling);
        devices.choose_names(notes);
        Ok(devices)
    }

    /// Iterates over them in the order of their ids.
    pub fn iter(&self) -> impl Iterator<Item = &Device> {
        self.order.iter().map(|name| &self.all[name])
    }

    pub fn at(&self, end: &End) -> &Device {
        &self.all[&end.device]
    }

    /// Iterates over the switches, each with the name that the files have for it.
    pub fn switches(&self) -> impl Iterator<Item = (&str, &Device)> {
        self.order
            .iter()
            .map(|name| (name.as_str(), &self.all[name]))
            .filter(|it| it.1.role.is_switch())
    }

    /// Returns the name of the node at this `end` of a cable, such as `leaf1` or `gpu07/nic-3`.
    pub fn node_at(&self, end: &End) -> String {
        self.at(end).node_at(end.port())
    }

    /// Returns what a load calls the node at this `end`. A load counts only the NICs that have cables.
    pub fn node_in_load(&self, end: &End) -> String {
        let device = self.at(end);
        match device.parts.get(end.port()) {
            Some(own @ ("nic", _)) => {
                let earlier =
                    device.parts.values().filter(|&it| it.0 == "nic" && it < own).unique();
                format!("{}/nic-{}", device.name, earlier.count())
            }
            _ => self.node_at(end),
        }
    }

    /// Finds the GPU servers among the hosts, and gives each of their ports its part.
    fn find_servers(&mut self, cables: &[Cable], notes: &mut Notes) {
        let ends = cables.iter().flat_map(|cable| &cable.ends);
        let stated =
            BTreeMap::from_iter(ends.filter_map(|it| Some(((&it.device, it.port()), it.part?))));
        let numbered_parts = |host: &Device| {
            let part = |port: &String| {
                let part = stated.get(&(&host.name, port.as_str())).copied().or(part_at(port))?;
                Some((port.clone(), part))
            };
            host.ports.iter().map(part).collect::<Option<BTreeMap<_, _>>>()
        };
        let (plain, mut hosts): (Vec<_>, Vec<_>) = (self.all.values_mut())
            .filter(|it| it.role == Role::Host)
            .partition(|it| it.is_said_to_be_server() == Some(false));
        // People also count ports from 1, so a port's number is its NIC's only if some server has a NIC 0.
        let from_zero = hosts.iter().filter_map(|it| numbered_parts(it));
        let from_zero = from_zero.filter(|parts| parts.values().any(|&it| it == ("nic", 0)));
        let last_nic = from_zero.flat_map(BTreeMap::into_values).filter(|it| it.0 == "nic").max();
        let mut numbered = Vec::new();
        for host in &mut hosts {
            let is_in_range = |part: &Part| part.0 == "gpu" || Some(*part) <= last_nic;
            let parts = numbered_parts(host).filter(|parts| {
                last_nic.is_some() && parts.values().all(is_in_range)
                    || host.ports.iter().any(|it| stated.contains_key(&(&host.name, it.as_str())))
            });
            if let Some(parts) = parts {
                (host.role, host.parts) = (Role::Server, parts);
                let is_guess = host.is_said_to_be_server().is_none() && !is_generated(&host.name);
                numbered.extend(is_guess.then(|| host.name.clone()));
            }
        }
        if !numbered.is_empty() {
            notes.assumed(format!(
                "Going by their ports, these hosts are GPU servers, whose NICs are numbered from 0: {}. To say \
                 otherwise, give a host in the graph the attribute server=\"false\".",
                some_of(numbered)
            ));
        }
        hosts.retain(|it| it.role == Role::Host);
        let has_port_names = |host: &Device| !host.ports.iter().any(String::is_empty);
        let may_be_server =
            |host: &Device| suggests_server(&host.name, host.ports.len()) && has_port_names(host);
        let counts = hosts.iter().filter(|it| may_be_server(it)).counts_by(|it| it.ports.len());
        let usual = counts.into_iter().max_by_key(|&(nics, count)| (count, nics)).map(|it| it.0);
        let nics = last_nic.map(|it| it.1 + 1).or(usual);
        let is_whole = |host: &Device| may_be_server(host) && Some(host.ports.len()) == nics;
        let of_whole = hosts.iter().find(|it| is_whole(it)).map(|it| it.ports.clone());
        let of_whole = of_whole.filter(|ports| ports.iter().all(|it| part_at(it).is_some()));
        let (mut servers, mut multi_homed) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for host in hosts.into_iter().chain(plain) {
            // Ports that are named for their NICs show which cables a server lacks.
            let all = of_whole.as_ref().filter(|all| host.ports.iter().all(|it| all.contains(it)));
            let is_guessed = is_whole(host) || may_be_server(host) && all.is_some();
            if host.is_said_to_be_server().unwrap_or(is_guessed) && has_port_names(host) {
                let parts = (0..).map(|number| ("nic", number));
                let all = all.unwrap_or(&host.ports).clone();
                let cabled = all.iter().cloned().zip(parts).filter(|it| host.ports.contains(&it.0));
                (host.role, host.parts) = (Role::Server, cabled.collect());
                servers.entry(all.len()).or_default().push(&host.name);
            } else if host.ports.len() > 1 {
                multi_homed.push(&host.name);
            }
        }
        note_guesses(servers, multi_homed, notes);
    }

    /// Groups the switches into networks, and finds a separate storage network if there is one.
    fn find_networks(&mut self, cables: &[Cable], neighbours: &Neighbours) {
        let switches = self.all.iter().filter(|it| it.1.role.is_switch()).map(|it| it.0.clone());
        for (name, first) in networks(cables, &switches.collect()) {
            self.all.get_mut(name).expect("it has a cable").network = format!("network of {first}");
        }
        let mut networks_of = BTreeMap::<(Role, String), BTreeSet<String>>::new();
        for (name, host) in self.all.iter().filter(|(_, it)| !it.role.is_switch()) {
            for (port, far) in &neighbours[name] {
                let networks = networks_of.entry((host.role, host.node_at(port))).or_default();
                networks.insert(self.all[far].network.clone());
            }
        }
        let (storage, clients): (Vec<_>, Vec<_>) =
            networks_of.into_iter().partition(|((role, _), _)| *role == Role::Storage);
        let Ok(network) = storage.iter().flat_map(|it| &it.1).all_equal_value() else { return };
        // A GPU without a NIC of its own has only its link to the storage network.
        let has_another = |((_, node), networks): &((Role, String), BTreeSet<String>)| {
            node.contains("/gpu-") || networks.iter().any(|it| it != network)
        };
        if !clients.is_empty() && clients.iter().all(has_another) {
            let members =
                self.all.values_mut().filter(|it| it.role.is_switch() && it.network == *network);
            members.for_each(|switch| switch.role = Role::StorageSwitch);
        }
    }

    /// Puts hosts first, so that a flow file can number them from 0, and then switches tier by tier. If
    /// `config export` wrote the files, their order is that of the original's ids, and is kept.
    fn choose_order(&mut self, neighbours: &Neighbours, cabling: &Cabling) {
        let hosts = self.all.iter().filter(|(_, it)| !it.role.is_switch()).map(|(name, _)| name);
        let mut heights = BTreeMap::from_iter(hosts.clone().map(|host| (host, 0)));
        let mut waiting = VecDeque::from_iter(hosts);
        while let Some(near) = waiting.pop_front() {
            for (_, far) in &neighbours[near] {
                if !heights.contains_key(far) {
                    heights.insert(far, heights[near] + 1);
                    waiting.push_back(far);
                }
            }
        }
        // An export declares every device, and gives every cable's delay, which real graphs do not.
        let has_delays = cabling.cables.iter().all(|cable| cable.delay.is_some());
        let is_exported = |name: &String| {
            (has_delays || is_generated(name)) && cabling.declared.contains_key(name)
        };
        let keeps_order = !cabling.has_implied_devices && self.all.keys().all(is_exported);
        self.has_ordered_cables = keeps_order && has_delays;
        let order = self.all.iter().sorted_by_cached_key(|&(name, device)| {
            let declared = keeps_order.then(|| cabling.declared[name].0);
            (
                declared,
                device.role,
                heights.get(name).copied().unwrap_or(u32::MAX),
                natural_key(name),
            )
        });
        self.order = order.map(|(name, _)| name.clone()).collect();
    }

    fn choose_names(&mut self, notes: &mut Notes) {
        let mut taken = BTreeSet::from_iter(self.order.iter().cloned());
        let mut changes = Vec::new();
        for (original, device) in self.all.iter_mut().filter(|it| DeviceName::new(it.0).is_err()) {
            let mut name = original.replace(|it| !DeviceName::allows(it), "-");
            if !DeviceName::is_meant_by(&name) {
                name.insert_str(0, "node-");
            }
            // The cut leaves room for a number, in case two names now begin alike.
            name.truncate(DeviceName::MAX_LENGTH - 8);
            let numbered = (2..).map(|number| format!("{name}-{number}"));
            let mut candidates = std::iter::once(name.clone()).chain(numbered);
            device.name = candidates.find(|it| taken.insert(it.clone())).expect("they never end");
            changes.push(format!("{original:.80} is {}", device.name));
        }
        if !changes.is_empty() {
            notes
                .assumed(format!("A scenario does not allow some names, so {}.", some_of(changes)));
        }
    }
}

impl Device {
    fn node_at(&self, port: &str) -> String {
        if self.role != Role::Server {
            return self.name.clone();
        }
        let (kind, number) = self.parts[port];
        format!("{}/{kind}-{number}", self.name)
    }

    /// Returns whether it is a GPU server, if its attributes say.
    fn is_said_to_be_server(&self) -> Option<bool> {
        let stated = self.attributes.get("server").and_then(|it| it.parse().ok());
        stated.or(self.attributes.contains_key("gpus").then_some(true))
    }

    /// Returns how many of a server's parts of this `kind`, "nic" or "gpu", its ports imply.
    pub fn count_of(&self, kind: &str) -> usize {
        let parts = self.parts.values().filter(|part| part.0 == kind);
        parts.map(|part| part.1 + 1).max().unwrap_or(0)
    }
}

/// Reads a port's name as `config export` makes up those of servers: `nic3`, `nic3p1` or `gpu2p0`.
fn part_at(port: &str) -> Option<Part> {
    let (kind, rest) =
        ["nic", "gpu"].into_iter().find_map(|it| Some((it, port.strip_prefix(it)?)))?;
    let number = match rest.split_once('p') {
        Some((number, _)) => number,
        None if kind == "nic" => rest,
        None => return None,
    };
    Some((kind, number.parse::<u16>().ok()?.into()))
}

/// Notes the hosts that were taken for `servers`, by their count of NICs, and those that were not.
fn note_guesses(
    servers: BTreeMap<usize, Vec<&String>>,
    multi_homed: Vec<&String>,
    notes: &mut Notes,
) {
    for (nics, servers) in servers {
        notes.assumed(format!(
            "A host with {} is a server with {}, each with its own NIC, in the order of the ports' \
                 names: {}.",
            counted(nics, "cable"),
            counted(nics, "GPU"),
            some_of(servers)
        ));
    }
    if !multi_homed.is_empty() {
        let hosts = some_of(multi_homed);
        notes.assumed(format!("Each of these hosts has one NIC with several ports: {hosts}."));
    }
}

/// Returns whether a host's `port` has a name that may be taken for that of a server's NIC.
pub(crate) fn suggests_nic(port: &str) -> bool {
    part_at(port).is_some()
}

/// Returns whether the device `name` is described as `config export` does a server of several GPUs.
/// Each of those is a host of the scenario.
fn is_exported_server(name: &str, cabling: &Cabling) -> bool {
    let gpus = cabling.declared.get(name).and_then(|it| it.1.get("gpus"));
    let mut ends = cabling.cables.iter().flat_map(|it| &it.ends).filter(|end| end.device == name);
    gpus.is_some_and(|it| it.parse::<usize>().is_ok_and(|gpus| gpus > 1))
        && ends.all(|end| end.part.is_some() || suggests_nic(end.port()))
}

/// Returns whether `name` is one that a scenario generates, such as `leaf-4`.
fn is_generated(name: &str) -> bool {
    let kinds = ["host", "server", "storage", "leaf", "spine", "core"];
    name.split_once('-')
        .is_some_and(|(kind, it)| kinds.contains(&kind) && it.parse::<u32>().is_ok())
}

/// Removes the cables of the management network, and those whose ports are shut down. Ports that a file for all
/// switches knows by their aliases get their own names.
fn remove_unused_cables(
    cabling: &mut Cabling,
    switches: &Switches,
    notes: &mut Notes,
) -> Result<(), Error> {
    let roles_in = |cabling: &Cabling| roles(cabling, switches, &mut Notes::default());
    let mut all_switches = roles_in(cabling);
    all_switches.retain(|_, role| role.is_switch());
    management::remove(cabling, &all_switches.into_keys().collect(), switches, notes);
    // A file for all switches says nothing of a host's port that has the name of one of theirs.
    let roles = roles_in(cabling);
    let (cables, mut down) = (&mut cabling.cables, Vec::new());
    switches.replace_aliases(cables, |it| roles[it].is_switch() && !switches.has_own(it));
    for cable in std::mem::take(cables) {
        let mut is_down = false;
        for end in cable.ends.iter().filter(|end| roles[&end.device].is_switch()) {
            is_down = is_down || switches.is_down(end, notes)?;
        }
        if is_down { &mut down } else { &mut *cables }.push(cable);
    }
    if !down.is_empty() {
        let (count, which) = (counted(down.len(), "cable"), some_of(&down));
        notes.check(format!(
            "A port's admin_status is down on {count}, which the scenario leaves out: {which}."
        ));
    }
    Ok(())
}

/// Returns what a `word`, such as a device's name or its declared function, suggests that it is.
fn role_in(word: &str) -> Option<Role> {
    let word = word.to_lowercase();
    let has = |parts: &[&str]| parts.iter().any(|part| word.contains(part));
    if has(&["leaf", "spine", "core", "switch", "router", "exit", "border", "agg"]) {
        Some(Role::Switch)
    } else if has(&["storage"]) {
        Some(Role::Storage)
    } else if has(&["host", "server", "gpu", "node", "dgx", "compute", "client"]) {
        Some(Role::Host)
    } else {
        (word.starts_with("tor") || word.starts_with("sw")).then_some(Role::Switch)
    }
}

/// Returns whether a host of this `name` is taken for a storage host, unless the graph says otherwise.
pub(crate) fn suggests_storage(name: &str) -> bool {
    role_in(name) == Some(Role::Storage)
}

/// Returns whether a host of this `name` with so many `cables` may be taken for a GPU server, unless the
/// graph says otherwise. `host-N` is what `config export` calls a plain host, however many ports it has.
pub(crate) fn suggests_server(name: &str, cables: usize) -> bool {
    cables >= MIN_SERVER_NICS && !is_generated(name)
}

/// Returns what the name of a device's `port` suggests that the device is.
fn role_at(port: &str) -> Option<Role> {
    let starts = |prefixes: &[&str]| prefixes.iter().any(|prefix| port.starts_with(prefix));
    if starts(&["swp", "Eth", "etp", "et-"]) {
        Some(Role::Switch)
    } else {
        starts(&["eth", "en", "nic", "gpu", "ib", "mlx", "rdma", "bond"]).then_some(Role::Host)
    }
}

fn roles(cabling: &Cabling, switches: &Switches, notes: &mut Notes) -> BTreeMap<String, Role> {
    let neighbours = neighbours(&cabling.cables);
    let (mut roles, mut guessed, mut guessed_storage) = (BTreeMap::new(), Vec::new(), Vec::new());
    for (name, cables) in &neighbours {
        let function = cabling.declared.get(name).and_then(|it| it.1.get("function"));
        let is_server = cabling
            .declared
            .get(name)
            .and_then(|it| it.1.get("server"))
            .is_some_and(|it| it == "true");
        let stated = (switches.has_own(name).then_some(Role::Switch))
            .or_else(|| function.map(String::as_str).or(switches.type_of(name)).and_then(role_in))
            .or(is_server.then_some(Role::Host));
        let role = stated.unwrap_or_else(|| {
            guessed.push(name);
            // Some switches call their ports eth1 too, but no host calls one swp1.
            let by_ports = cables.iter().filter_map(|(port, _)| role_at(port)).max();
            let has_end_point = cables.iter().any(|(_, far)| neighbours[far].len() == 1);
            let by_shape = if cables.len() == 1 { Role::Host } else { Role::Switch };
            (by_ports.filter(|role| role.is_switch()))
                .or(role_in(name).filter(|role| role.is_switch() || !has_end_point))
                .or(by_ports.filter(|_| !has_end_point))
                .unwrap_or(by_shape)
        });
        let attribute = cabling.declared.get(name).and_then(|it| it.1.get("storage"));
        let stated_storage = attribute.and_then(|it| it.parse().ok());
        let is_storage = role == Role::Host && stated_storage.unwrap_or(suggests_storage(name));
        if is_storage && stated_storage.is_none() && !is_generated(name) {
            guessed_storage.push(name);
        }
        roles.insert(name.clone(), if is_storage { Role::Storage } else { role });
    }
    guessed.retain(|name| !is_generated(name));
    guessed.sort_by_cached_key(|name| natural_key(name));
    let (switches, hosts): (Vec<_>, Vec<_>) =
        guessed.into_iter().partition(|&it| roles[it].is_switch());
    for (names, what) in [(switches, "switches"), (hosts, "hosts")] {
        if !names.is_empty() {
            notes.assumed(format!(
                "Going by their names, ports and cables, these are {what}: {}. To say otherwise, give a \
                 device in the graph the attribute function=\"host\" or \"switch\".",
                some_of(names)
            ));
        }
    }
    if !guessed_storage.is_empty() {
        notes.assumed(format!(
            "Going by their names, these are storage hosts: {}. To say otherwise, give a host in the \
             graph the attribute storage=\"false\".",
            some_of(guessed_storage)
        ));
    }
    roles
}

/// Gives a fabric without hosts some, so that its switches can be tested.
fn add_hosts(
    cables: &mut Vec<Cable>,
    roles: &mut BTreeMap<String, Role>,
    switches: &Switches,
    notes: &mut Notes,
) -> Result<(), Error> {
    let ends = cables.iter().flat_map(|cable| &cable.ends);
    let used =
        BTreeSet::from_iter(ends.flat_map(|end| end.ports.iter().map(|it| (&end.device, it))));
    let mut free = Vec::new();
    // Without any cables the switches would be islands, so only the first is modelled.
    for end in switches.working_ports(if cables.is_empty() { 1 } else { usize::MAX }, notes)? {
        if !used.contains(&(&end.device, &end.ports[0])) {
            free.push(end);
        }
    }
    let outer = Vec::from_iter(roles.keys().filter(|name| !switches.has_own(name)).cloned());
    if free.len() >= 2 {
        notes.assumed(format!(
            "No file lists hosts, so there is one on each port that is up and has no other cable: {}.",
            some_of(&free)
        ));
    } else if outer.len() >= 2 && outer.len() < roles.len() {
        let names = some_of(&outer);
        notes.assumed(format!(
            "No file lists hosts, so these neighbours stand in for them: {names}."
        ));
        roles.extend(outer.into_iter().map(|name| (name, Role::Host)));
        return Ok(());
    } else if cables.is_empty() {
        notes.assumed(format!(
            "No file describes the fabric, so one switch with {STAND_IN_HOSTS} hosts stands in for it."
        ));
        let switch = switches.names().next().map_or("leaf-0", String::as_str);
        free = vec![End::new(switch, None); STAND_IN_HOSTS];
    } else {
        let (switches, hosts): (Vec<_>, Vec<_>) =
            roles.keys().partition(|&it| roles[it].is_switch());
        let only =
            hosts.first().map(|it| format!("{it} is the only host and ")).unwrap_or_default();
        return Err(Error::of_all(
            format!(
                "the cables join fewer than two hosts, since {only}these are switches: {}",
                some_of(switches)
            ),
            "add the cables of more hosts, or give a host among those the attribute function=\"host\"",
        ));
    }
    let names = (0..).map(|number| format!("host-{number}")).filter(|it| !roles.contains_key(it));
    for (end, host) in free.into_iter().zip(names).collect_vec() {
        roles.extend([(host.clone(), Role::Host), (end.device.clone(), Role::Switch)]);
        cables.push(Cable::between(End::new(&host, None), end));
    }
    Ok(())
}
