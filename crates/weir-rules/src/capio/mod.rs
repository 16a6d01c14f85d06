//! CAPIO-CL 1.0 and 1.1.
//!
//! There, everything said about a path adds up, whichever pattern it was said of. In weir the
//! first rule that matches says it all. `workflow` reads the statements, `regions` cuts their
//! patterns apart, and `translate` writes a rule for each piece.

mod glob;
mod regions;
mod translate;
mod workflow;

use crate::document::Node;
use crate::finding::Fault;
use crate::{BelowMount, Draft};

pub(crate) fn read(text: &str, below_mount: BelowMount) -> Result<Draft, Fault> {
    translate::translate(workflow::read(&Node::from_json(text)?, below_mount)?)
}
