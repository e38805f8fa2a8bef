//! One SONiC switch, and the view of its tables from one of its ports.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use fabric_model::ids::Priority;
use fabric_model::units::{Length, Rate};
use itertools::Itertools;

use super::config_db::{ConfigDb, Value};
use super::lookup::Lookup;
use crate::import::cable::{End, natural_key};
use crate::import::input::Error;
use crate::import::notes::Notes;
use crate::import::tally::commonest;

pub(super) struct Switch<'a> {
    pub db: ConfigDb<'a>,
    pub lookup: Option<Lookup<'a>>,
    /// Whether the files are all of its configuration, so that what they lack is turned off.
    pub is_whole: bool,
    names: BTreeSet<String>,
    /// The name of each port that has an alias, under that alias.
    aliases: BTreeMap<String, String>,
    /// The port that stands in for any that the files lack.
    usual_port: String,
    /// Whether any port's `admin_status` is given.
    has_admin_status: bool,
}

/// Returns whether `db` is a whole configuration. Only such a one lists each port's lanes.
pub(super) fn is_whole(db: &ConfigDb) -> bool {
    db.has_table("DEVICE_METADATA")
        && db.keys("PORT").any(|port| db.fields("PORT", port).contains(&"lanes"))
}

impl<'a> Switch<'a> {
    pub fn model(&self) -> Option<&str> {
        let field = |field| self.db.get("DEVICE_METADATA", "localhost", field);
        Some(field("hwsku").or(field("platform"))?.text)
    }

    pub fn new(db: ConfigDb<'a>) -> Self {
        let tables = ["PORT", "PORT_QOS_MAP", "DEVICE_NEIGHBOR", "BUFFER_PG", "QUEUE"];
        let lengths = || db.keys("CABLE_LENGTH").flat_map(|group| db.fields("CABLE_LENGTH", group));
        let keys =
            tables.iter().flat_map(|table| db.keys(table)).filter_map(|key| key.split('|').next());
        let is_port = |name: &&str| db.has_row("PORT", name) || name.starts_with("Eth");
        let ports = Vec::from_iter(keys.chain(lengths()).filter(is_port).unique());
        let aliases =
            ports.iter().filter_map(|&port| Some((db.get("PORT", port, "alias")?.text, port)));
        let aliases = aliases.filter(|(alias, _)| !alias.is_empty());
        let aliases = aliases.map(|(alias, port)| (alias.to_owned(), port.to_owned())).collect();
        let names = ports.iter().map(|&port| port.to_owned()).collect();

        let kind = |port: &&str| {
            let field = |table, name| db.get(table, port, name).map(|it| it.text);
            let length =
                db.keys("CABLE_LENGTH").find_map(|group| db.get("CABLE_LENGTH", group, port));
            (field("PORT", "speed"), field("PORT_QOS_MAP", "pfc_enable"), length.map(|it| it.text))
        };
        let has_qos =
            |port: &&str| db.has_row("PORT_QOS_MAP", port) || !db.has_table("PORT_QOS_MAP");
        let candidates = ports.iter().copied().filter(has_qos);
        let usual = commonest(candidates.clone().map(|port| kind(&port)));
        let usual_port = candidates
            .clone()
            .find(|port| Some(kind(port)) == usual)
            .unwrap_or_default()
            .to_owned();
        let has_admin_status =
            ports.iter().any(|port| db.get("PORT", port, "admin_status").is_some());
        // The host name was read from the file, before that was merged with others.
        db.get("DEVICE_METADATA", "localhost", "hostname");
        Self {
            is_whole: is_whole(&db),
            db,
            lookup: None,
            names,
            aliases,
            usual_port,
            has_admin_status,
        }
    }

    /// Returns the name of the port that has this name or alias.
    pub fn name_of(&self, port: &str) -> Option<&str> {
        self.names
            .get(port)
            .or(self.aliases.get(port))
            .map(String::as_str)
            .filter(|_| !port.is_empty())
    }

    pub fn has_port(&self, name: &str) -> bool {
        self.names.contains(name)
    }

    pub fn port_with_alias(&self, alias: &str) -> Option<&str> {
        self.aliases.get(alias).map(String::as_str)
    }

    /// Iterates over the names of its ports, in order.
    pub fn ports(&self) -> impl Iterator<Item = &str> {
        self.names.iter().map(String::as_str).sorted_by_cached_key(|it| natural_key(it))
    }

    pub fn is_down(&self, port: &str, notes: &mut Notes) -> Result<bool, Error> {
        match self.db.get("PORT", port, "admin_status") {
            Some(status) => Ok(status.one_of(&["up", "down"])? == "down"),
            None if self.is_whole && self.has_admin_status => Ok(true),
            None => {
                notes.assumed("Ports whose admin_status is not given are up.");
                Ok(false)
            }
        }
    }

    pub fn port_at<'s>(&'s self, end: &'s End, faces_host: bool) -> SwitchPort<'s> {
        let own = end.ports.iter().find_map(|port| self.name_of(port));
        let name = own.unwrap_or(&self.usual_port);
        let is_stand_in = own.is_none() && !name.is_empty();
        SwitchPort {
            switch: self,
            end,
            name,
            is_stand_in,
            faces_host,
            rate: Rate::default(),
            link_length: None,
        }
    }
}

/// A port that has a cable, with its switch's configuration.
#[derive(Clone, Copy)]
pub(in crate::import) struct SwitchPort<'a> {
    pub(super) switch: &'a Switch<'a>,
    pub(super) end: &'a End,
    /// The port whose rows are read.
    name: &'a str,
    is_stand_in: bool,
    pub(super) faces_host: bool,
    /// The rate of its link, once that has been settled.
    pub(super) rate: Rate,
    /// The length of its link, once that has been settled.
    link_length: Option<Length>,
}

impl fmt::Display for SwitchPort<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.end.fmt(f)
    }
}

impl<'a> SwitchPort<'a> {
    /// Returns whether the files lack this port, so that the rows of another are read.
    pub fn is_stand_in(&self) -> bool {
        self.is_stand_in
    }

    pub fn on_link(self, rate: Rate, link_length: Option<Length>) -> Self {
        Self { rate, link_length, ..self }
    }

    pub(super) fn db(&self) -> &'a ConfigDb<'a> {
        &self.switch.db
    }

    /// Looks up a field in this port's row of `table`.
    pub(super) fn get(&self, table: &str, field: &str) -> Option<Value<'a>> {
        self.db().get(table, self.name, field)
    }

    /// Iterates over the names of the fields in this port's row of `table`.
    pub(super) fn fields(&self, table: &str) -> impl Iterator<Item = &'a str> + use<'a> {
        self.db().fields(table, self.name)
    }

    /// Looks up a field in the row of `table` for one of this port's queues or priority groups.
    pub(super) fn get_for(&self, table: &str, index: u8, field: &str) -> Option<Value<'a>> {
        self.db().get(table, &format!("{}|{index}", self.name), field)
    }

    pub fn speed(&self) -> Result<Option<Rate>, Error> {
        let megabits =
            self.get("PORT", "speed").map(|it| it.number(1..=100_000_000_u32)).transpose()?;
        Ok(megabits.map(|it| Rate::from_mbps(it.into())))
    }

    /// Returns the port's entry in `CABLE_LENGTH`.
    fn cable(&self) -> Option<Value<'a>> {
        self.db()
            .keys("CABLE_LENGTH")
            .find_map(|group| self.db().get("CABLE_LENGTH", group, self.name))
    }

    /// Returns its cable's length as SONiC's profiles are named for it, such as `40m`.
    pub(super) fn cable_as_written(&self) -> String {
        let of_link = || self.link_length.map(|length| format!("{}m", length.as_metres()));
        self.cable().map(|it| it.text.to_owned()).or_else(of_link).unwrap_or_default()
    }

    /// Returns the length of its cable. A length of `0m` only tells SONiC to make no lossless profile.
    pub fn length(&self) -> Result<Option<Length>, Error> {
        let Some(cable) = self.cable() else { return Ok(None) };
        let length: Length =
            cable.text.parse().map_err(|_| cable.error("write metres, as in 40m"))?;
        Ok(Some(length).filter(|it| it.as_millimetres() > 0))
    }

    /// Returns the name of the map that the port's `field` chooses from this `table`.
    pub(super) fn map_in(&self, field: &str, table: &str) -> Result<Option<&'a str>, Error> {
        let reference =
            self.get("PORT_QOS_MAP", field).or(self.db().get("PORT_QOS_MAP", "global", field));
        self.db().follow(reference, table)
    }

    /// Returns what `key` maps to in the `table` of maps, from which the port's `field` chooses one.
    pub(super) fn mapped(&self, field: &str, table: &str, key: u8) -> Result<Option<u8>, Error> {
        let Some(map) = self.map_in(field, table)? else { return Ok(None) };
        self.db().get(table, map, &key.to_string()).map(|it| it.number(0..=31)).transpose()
    }

    /// Returns the egress queue of a traffic class.
    pub(super) fn queue_of(&self, class: Priority) -> Result<u8, Error> {
        Ok(self.mapped("tc_to_queue_map", "TC_TO_QUEUE_MAP", class.into())?.unwrap_or(class.into()))
    }

    /// Returns the ingress priority group of a traffic class. A class that a map leaves out is in group 0.
    pub(super) fn group_of(&self, class: Priority) -> Result<u8, Error> {
        let (field, table) = ("tc_to_pg_map", "TC_TO_PRIORITY_GROUP_MAP");
        let unlisted = if self.map_in(field, table)?.is_some() { 0 } else { class.into() };
        Ok(self.mapped(field, table, class.into())?.unwrap_or(unlisted))
    }

    /// Returns the row of `table` that `field` names for the egress queue of `class`, in `queue_table`.
    pub(super) fn of_queue(
        &self,
        class: Priority,
        [queue_table, field, table]: [&str; 3],
    ) -> Result<Option<&'a str>, Error> {
        self.db().follow(self.get_for(queue_table, self.queue_of(class)?, field), table)
    }
}
