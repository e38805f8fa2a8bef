//! Reading a plan from its fabric's folder, and writing it there.

use std::fs;

use anyhow::{Context, Result, anyhow};
use fabric_model::Experiment;

use super::Plan;
use super::file::{self, Essentials};
use super::origin::Origin;
use super::workloads::encode_workloads;
use crate::checksum;
use crate::folder::{AGREED_ID, Folder, PLAN, WORKLOADS};

impl Plan {
    /// The plan that is kept in `folder`, as this `build` has it. It changes no file.
    pub fn read(folder: &Folder, build: &str) -> Result<Self> {
        let dir = folder.root().display();
        let bytes = fs::read(folder.path(PLAN))
            .with_context(|| format!("there is no fabric in {dir}; start one with `live up`"))?;
        let body =
            checksum::verify(&bytes).with_context(|| format!("the fabric in {dir} is damaged"))?;
        let mut plan = match file::plan_of_build(body, build) {
            Some(plan) if !folder.has_unfinished_upgrade() => plan,
            _ => Self::work_out_again(folder, body).map_err(|error| {
                anyhow!(
                    "the fabric in {dir} is of another version of fabric-bench, and {error:#}; use the \
                     version that made it, or start a new fabric with another --dir"
                )
            })?,
        };
        if !plan.take_agreed_id(folder) {
            let found = plan.local_nodes().find_map(|node| plan.own_id_in(&folder.node(node)));
            plan.id = found.unwrap_or(plan.id);
        }
        Ok(plan)
    }

    /// The plan itself goes last, so that a folder which has it has everything.
    pub(crate) fn save(
        &self,
        folder: &Folder,
        experiment: &Experiment,
        origin: &Origin,
        build: &str,
    ) -> Result<()> {
        folder.write(WORKLOADS, &encode_workloads(experiment)?)?;
        origin.write(folder)?;
        let earlier_id = folder.path(AGREED_ID);
        fabric_durable::remove_file(&earlier_id)
            .with_context(|| format!("cannot remove {}", earlier_id.display()))?;
        // Several machines know that their fabric is new only when they have met.
        folder.set_unstarted(self.local_hosts(), self.is_id_agreed)?;
        self.write(folder, build)
    }

    /// Writes what clients need to know, and then the plan of this `build`.
    pub(crate) fn write(&self, folder: &Folder, build: &str) -> Result<()> {
        self.write_directory(folder)?;
        folder.write(PLAN, &self.encode(build))
    }

    /// Returns the file `plan`, as this `build` writes it.
    pub(crate) fn encode(&self, build: &str) -> Vec<u8> {
        let essentials = Essentials {
            id: self.id,
            is_id_agreed: self.is_id_agreed,
            pace: self.timing.pace,
            silence: self.timing.silence,
            layout: self.layout.clone(),
            token: self.token.clone(),
        };
        file::encode(essentials, build, self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::{Options, workload};
    use fabric_model::ids::NodeId;

    #[test]
    fn a_plan_of_an_unknown_format_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path()).unwrap();
        Plan::make(&folder, &Options::default()).unwrap();
        folder.write(PLAN, &checksum::append(b"folder 8")).unwrap();
        assert!(Plan::read(&folder, "").unwrap_err().to_string().contains("another version"));
    }

    #[test]
    fn another_build_works_out_the_same_plan_from_the_folder() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path()).unwrap();
        let made = Plan::make(&folder, &Options { scale: Some(4), ..Options::default() }).unwrap();
        let read = Plan::read(&folder, "another").unwrap();
        assert!(made.ensure_can_start().is_ok() && read.ensure_can_start().is_err());
        assert!(postcard::to_stdvec(&made).unwrap() == postcard::to_stdvec(&read).unwrap());
    }

    #[test]
    fn a_flipped_bit_in_any_file_of_the_plan_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path()).unwrap();
        Plan::make(&folder, &Options::default()).unwrap();
        let read =
            || Plan::read(&folder, "").and(Origin::read(&folder)).and(workload(&folder, NodeId(0)));
        for name in [PLAN, "origin", "workloads"] {
            let intact = fs::read(folder.path(name)).unwrap();
            let mut damaged = intact.clone();
            damaged[intact.len() / 2] ^= 1;
            folder.write(name, &damaged).unwrap();
            assert!(read().unwrap_err().to_string().contains("damaged"), "{name}");
            folder.write(name, &intact).unwrap();
        }
        read().unwrap();
    }
}
