//! The files under `keep = { until = … }` that a task has opened, which its outputs may free.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use weir_core::{GenId, MadeFrom, Name};
use weir_rules::Pipeline;

/// At least this many of the latest are remembered, and at most twice as many. The others stay.
const REMEMBERED: usize = 32_768;

/// The version that was opened last, by the path that frees the file and the file's own.
type Opened = BTreeMap<(Name, Name), GenId>;

/// The older half, which is forgotten when the newer is full, and the newer.
#[derive(Default)]
pub(crate) struct Sources(Mutex<[Opened; 2]>);

impl Sources {
    pub fn opened(&self, pipeline: &Pipeline, path: Name, version: GenId) {
        let Some(key) = key(pipeline, path) else { return };
        let [older, newer] = &mut *self.0.lock();
        older.remove(&key);
        newer.insert(key, version);
        if newer.len() >= REMEMBERED {
            *older = std::mem::take(newer);
        }
    }

    /// A growing file stays one version when it is emptied, and what comes then has not been read.
    pub fn emptied(&self, pipeline: &Pipeline, path: Name) {
        if let Some(key) = key(pipeline, path) {
            self.0.lock().iter_mut().for_each(|half| _ = half.remove(&key));
        }
    }

    /// Those that are kept until a commit at `output`.
    pub fn inputs_of(&self, output: &Name) -> Vec<MadeFrom> {
        let halves = self.0.lock();
        let inputs = halves.iter().flat_map(|half| {
            let rest = half.range((output.clone(), Name::default())..);
            rest.take_while(|((until, _), _)| until == output)
        });
        inputs.map(|((until, path), &version)| MadeFrom::new(until, path, version)).collect()
    }
}

fn key(pipeline: &Pipeline, path: Name) -> Option<(Name, Name)> {
    Some((pipeline.kept_until(&path)?[..].into(), path))
}

#[cfg(test)]
mod tests {
    use weir_core::{Incarnation, NodeId};

    use super::*;

    #[test]
    fn only_the_last_version_of_each_of_the_latest_inputs_is_remembered() {
        let rules = "files = [{ path = 'raw/*', keep = { until = 'cal/{1}' } }]";
        let (pipeline, sources) = (Pipeline::parse("p.toml", rules).unwrap(), Sources::default());
        let version = |serial| GenId { home: Incarnation::new(NodeId(0), 2), serial };
        let name = |dir: &str, nth: u64| Name::from(format!("{dir}/{nth}").as_str());
        let last = 2 * REMEMBERED as u64;
        (0..=last).for_each(|nth| sources.opened(&pipeline, name("raw", nth), version(nth)));
        sources.opened(&pipeline, name("raw", last - 1), version(0));
        let input =
            |nth, serial| MadeFrom::new(&name("cal", nth), &name("raw", nth), version(serial));
        assert_eq!(sources.inputs_of(&name("cal", 0)), []);
        assert_eq!(sources.inputs_of(&name("cal", last - 1)), [input(last - 1, 0)]);
        assert_eq!(sources.inputs_of(&name("cal", last)), [input(last, last)]);
    }
}
