//! What the log is told for `keep = { until = … }`.

use weir_core::{GenId, MadeFrom, Name, Refusal, Request, ShardOp};

use crate::awaiting::{Walk, walk};
use crate::{Fs, Host};

pub(super) const INPUTS_IN_AN_ENTRY: usize = 4096;

impl<H: Host> Fs<H> {
    /// The generations that the log has committed under a name.
    pub async fn committed_versions(&self, path: &Name) -> Vec<GenId> {
        let Ok(Walk::Found(_, entry)) = Box::pin(walk(self, path, true)).await else {
            return Vec::new();
        };
        entry.generations().filter(|it| it.state.sum().is_some()).map(|it| it.id).collect()
    }

    /// Has `output` free these `inputs` once it is committed at the path that they are kept until.
    pub async fn log_inputs(&self, output: GenId, inputs: &[MadeFrom]) -> Result<(), Refusal> {
        for some in inputs.chunks(INPUTS_IN_AN_ENTRY) {
            self.call(Request::Shard(output.shard(), ShardOp::MadeFrom(output, some.into())))
                .await?;
        }
        Ok(())
    }
}
