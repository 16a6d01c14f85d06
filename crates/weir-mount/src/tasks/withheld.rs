//! What a task's outputs are to free once it has succeeded. These had no rule, and committed for somebody else
//! before it had ended, so it may not have been done with them or with their inputs.

use parking_lot::Mutex;
use weir_core::{GenId, MadeFrom, Refusal};
use weir_node::Node;

#[derive(Default)]
pub(crate) struct Withheld(Mutex<Vec<EarlyOutput>>);

pub(crate) struct EarlyOutput {
    pub id: GenId,
    pub inputs: Vec<MadeFrom>,
    pub written_at: Option<u64>,
}

impl Withheld {
    pub fn add(&self, output: EarlyOutput) {
        self.0.lock().push(output);
    }

    pub async fn release(&self, node: &Node) -> Result<(), Refusal> {
        let outputs = std::mem::take(&mut *self.0.lock());
        for EarlyOutput { id, inputs, written_at } in outputs {
            node.log_inputs(id, &inputs).await?;
            node.log_written_at(id, written_at).await?;
        }
        Ok(())
    }
}
