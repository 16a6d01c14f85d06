//! Steps that read what is made from their own files. One of their tasks may be waiting for the reader of
//! another's folder, so that reader must not wait for it.

use std::collections::BTreeSet;

use weir_rules::Pipeline;

/// Whether the rules lead from `step` through other steps back to it.
pub(super) fn is_fed_back(pipeline: &Pipeline, step: &str) -> bool {
    let readers_of = |from: &str| {
        let files = pipeline.files.iter().map(|rule| (&rule.writer, &rule.readers));
        let dirs = pipeline.directories.iter().map(|rule| (&rule.writer, &rule.readers));
        let own = files.chain(dirs).filter(|(writer, _)| writer.as_deref() == Some(from));
        let readers = own.flat_map(|(_, readers)| readers).map(|reader| &**reader);
        Vec::from_iter(readers.filter(|&reader| reader != from))
    };
    let (mut reached, mut pending) = (BTreeSet::new(), readers_of(step));
    while let Some(later) = pending.pop() {
        if reached.insert(later) {
            pending.extend(readers_of(later));
        }
    }
    reached.contains(step)
}
