//! What `weir status` says about an upgrade, and whether one can still be held back.

use anyhow::Result;
use serde_json::{Value, json};
use weir_core::{Level, Levels, Standing};

use super::{Client, Overview, Survey};
use crate::text;

impl Client {
    /// Refuses `levels` if a server, or a log on this host, says that the cluster has risen above them.
    /// If no server answers, the levels from `elsewhere` count too.
    pub async fn check_hold(
        &self,
        levels: Levels,
        elsewhere: impl Future<Output = Option<Vec<Level>>>,
    ) -> Result<()> {
        let stored = |node| weir_node::stored_level(&self.cluster, node);
        let spoken = Survey::take(self).await.overview.map(|it| it.level);
        let others = if spoken.is_some() {
            Vec::from_iter(spoken)
        } else {
            elsewhere.await.unwrap_or_default()
        };
        let mut reached = self.cluster.nodes.iter().filter_map(stored).chain(others);
        reached.try_for_each(|level| levels.check_reach(level)).map_err(anyhow::Error::msg)
    }
}

impl Overview {
    fn spoken_level(&self) -> Level {
        self.level.max(Levels::SPOKEN.oldest)
    }

    /// The members that keep the cluster below a level that this program or another member speaks.
    fn held_by(&self) -> Vec<&str> {
        let members = self.members.values().filter(|it| it.standing != Standing::Removed);
        let levels = members.clone().map(|it| it.host.levels.newest);
        let newest = levels.fold(Levels::SPOKEN.newest, Level::max);
        members.filter(|it| it.host.levels.newest < newest).map(|it| &*it.host.name).collect()
    }

    /// None unless the cluster is held back.
    pub fn level_line(&self) -> Option<String> {
        let (level, names) = (self.spoken_level(), self.held_by());
        (!names.is_empty()).then(|| {
            format!(
                "The cluster stays at {level} until these are restarted with a newer release or a \
                 higher --max-level, or drained: {}",
                text::some_of(names)
            )
        })
    }

    pub fn level_json(&self) -> Value {
        json!({ "cluster": self.spoken_level(), "held_by": self.held_by() })
    }
}
