//! The requests that are waiting. `weir_node::awaiting` knows how long for.

pub mod resumed;
pub mod waiters;

// Former names, until their last users have been changed.
#[allow(unused)]
pub mod paths {
    pub use weir_node::awaiting::*;
    pub async fn await_fired(
        node: &weir_node::Node,
        dir: weir_core::DirId,
        path: &weir_core::Name,
        rule: &weir_rules::DirRule,
    ) -> crate::error::Result<()> {
        Ok(weir_node::awaiting::await_fired(node, dir, path, rule).await?)
    }
}
