//! What a task's outputs are to free once it has succeeded. A shell had opened these, and they have committed
//! for its close or their size, so the task may not have been done with their inputs.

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
    inputs: Vec<MadeFrom>,
    written_at: Option<u64>,
}

impl Withheld {
    /// Takes these `inputs`, unless the task has succeeded. Says whether it did.
    pub fn add(&self, id: GenId, inputs: &mut Vec<MadeFrom>, written_at: Option<u64>) -> bool {
        let outputs = &mut *self.0.lock();
        if !outputs.has_succeeded {
            outputs.all.push(EarlyOutput { id, inputs: std::mem::take(inputs), written_at });
        }
        !outputs.has_succeeded
    }

    pub async fn release(&self, node: &Node) -> Result<(), Refusal> {
        let outputs = std::mem::replace(
            &mut *self.0.lock(),
            Outputs { all: Vec::new(), has_succeeded: true },
        );
        for EarlyOutput { id, inputs, written_at } in outputs.all {
            node.log_inputs(id, &inputs).await?;
            node.log_written_at(id, written_at).await?;
        }
        Ok(())
    }
}
