//! Reads back the figures of results that have too many for a record. See
//! [`RunResult::figures`].

use fabric_study::MeasuredRun;

use super::Server;
use crate::error::{At, Result};
use crate::run::with_outline_of;
use crate::{RunRecord, RunResult};

impl Server {
    /// Gives a record all of its figures, if they are in the store.
    pub(super) async fn load_figures(&self, record: &mut RunRecord) -> Result<()> {
        let Some(RunResult { figures: Some(file), measured, .. }) = &mut record.result else {
            return Ok(());
        };
        let json = self.read_file(*file).await?;
        let whole: MeasuredRun = serde_json::from_slice(&json).at(&self.store.path(*file))?;
        // The record's summary has `saved`, `copies` and `attempts` as the commit left them.
        let summary = with_outline_of(&measured.summary, whole.summary);
        *measured = MeasuredRun { summary, ..whole };
        Ok(())
    }
}
