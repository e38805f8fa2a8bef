//! The file `fabric.json`, in which clients find the nodes' addresses and the token.

use anyhow::Result;
use fabric_model::ids::NodeId;
use serde_json::json;

use super::Plan;
use crate::folder::{DIRECTORY, Folder};

impl Plan {
    pub(super) fn write_directory(&self, folder: &Folder) -> Result<()> {
        folder.write(DIRECTORY, self.directory().as_bytes())
    }

    /// Returns what clients need to know.
    pub(crate) fn directory(&self) -> String {
        // The file may be copied to any machine.
        let layout = self.layout.as_others_see_it();
        let node = |id: NodeId| {
            let link = layout.link_address(id);
            let client = self.fabric.topology.is_host(id).then(|| layout.client_address(id));
            let machine = self.layout.homes[id.index()];
            json!({
                "id": id,
                "name": self.name(id).to_string(),
                "kind": self.kind(id),
                "machine": machine,
                "link": link,
                "client": client,
                "backups": self.backups_of(id),
            })
        };
        let nodes: Vec<_> = self.fabric.topology.nodes().map(node).collect();
        let id = self.is_id_agreed.then(|| format!("{:032x}", self.id));
        let directory = json!({
            "id": id,
            "token": self.token,
            // A client of an earlier release sends the token in clear text unless it finds this.
            "proves_token": true,
            "has_given_names": self.fabric.topology.has_given_names(),
            "nodes": nodes,
        });
        format!("{directory:#}\n")
    }
}
