//! What a task's outputs are to free once it has succeeded. These have committed for somebody else: for a look at
//! a file with no rule, or for the close of a shell that had opened them. So it may not have been done with their inputs.

use parking_lot::Mutex;
use weir_core::{GenId, MadeFrom, Refusal};
use weir_node::Node;

#[derive(Default)]
pub(crate) struct Withheld(Mutex<Outputs>);

#[derive(Default)]
struct Outputs {
    all: Vec<EarlyOutput>,
    has_succeeded: bool,
}

struct EarlyOutput {
    id: GenId,
    inode: u64,
    inputs: Vec<MadeFrom>,
    written_at: Option<u64>,
}

impl Withheld {
    /// Takes these `inputs`, unless the task has succeeded. Says whether it did.
    pub fn add(
        &self,
        (id, inode): (GenId, u64),
        inputs: &mut Vec<MadeFrom>,
        written_at: Option<u64>,
    ) -> bool {
        let outputs = &mut *self.0.lock();
        if !outputs.has_succeeded {
            outputs.all.push(EarlyOutput { id, inode, inputs: std::mem::take(inputs), written_at });
        }
        !outputs.has_succeeded
    }

    pub async fn release(&self, node: &Node) -> Result<(), Refusal> {
        let outputs = std::mem::replace(
            &mut *self.0.lock(),
            Outputs { all: Vec::new(), has_succeeded: true },
        );
        log(node, outputs.all).await
    }

    /// For a task that goes on to another output. It may run all night, and must not fill the cluster.
    pub async fn release_all_but(&self, node: &Node, inode: u64) -> Result<(), Refusal> {
        let earlier = {
            let all = &mut self.0.lock().all;
            let before = all.iter().rposition(|it| it.inode == inode).unwrap_or(0);
            Vec::from_iter(all.extract_if(..before, |it| it.inode != inode))
        };
        log(node, earlier).await
    }
}

async fn log(node: &Node, outputs: Vec<EarlyOutput>) -> Result<(), Refusal> {
    for EarlyOutput { id, inputs, written_at, .. } in outputs {
        node.log_inputs(id, &inputs).await?;
        node.log_written_at(id, written_at).await?;
    }
    Ok(())
}
