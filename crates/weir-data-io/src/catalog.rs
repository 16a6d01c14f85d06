//! What the data plane needs to know from the rest of its node.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use weir_core::{GenId, Generation, Incarnation, Name, NodeId, Racks, Stowed, Sum};

/// The node's knowledge of the cluster.
///
/// All methods but the last two are called under locks, so they must not wait, or call into [`Data`](crate::Data).
pub trait Catalog: Send + Sync + 'static {
    /// None while this node is not a member.
    fn me(&self) -> Option<Incarnation>;
    /// The members that may be given new copies.
    fn candidates(&self) -> Arc<[Incarnation]>;
    /// Those of them that may hold the second copy of a file which is written here.
    fn second_holders(&self) -> Arc<[Incarnation]>;
    fn racks(&self) -> Arc<Racks>;
    /// See [`Roster::slow`](weir_core::Roster::slow).
    fn is_slow(&self, _node: NodeId) -> bool {
        false
    }
    fn is_retired(&self, who: Incarnation) -> bool;
    /// Whether its latest incarnation is live, even if it is being drained.
    fn is_member(&self, node: NodeId) -> bool {
        self.candidates().iter().any(|member| member.node() == node)
    }
    /// This node keeps a copy, which is whole if there is a sum.
    fn holding(&self, generation: GenId, sum: Option<Sum>);
    /// This node has come by a part of a generation that may have failed, and is to be listed for it.
    fn holding_remains(&self, generation: GenId) {
        self.holding(generation, None);
    }
    /// This node has lost or given up a copy without being told to.
    fn dropped(&self, generation: GenId);
    /// The catalog's current record, if it has one.
    fn locate(&self, generation: GenId) -> BoxFuture<'_, Option<Generation>>;
    /// For telling the operator.
    fn path_of(&self, _generation: GenId) -> BoxFuture<'_, Option<Name>> {
        Box::pin(async { None })
    }
}

/// What the catalog said about a generation when it was opened.
#[derive(Clone, Debug)]
pub enum Source {
    Growing,
    Committed {
        sum: Sum,
        holders: Vec<Incarnation>,
    },
    /// Reads give what survives of it, and then come back empty.
    Failed {
        holders: Vec<Incarnation>,
        stowed: Option<Stowed>,
    },
}
