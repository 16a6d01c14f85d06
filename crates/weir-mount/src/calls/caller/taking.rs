//! What is noted before a task takes away a name that was there before it. No restore can put that back.

use weir_core::{Entry, Kind};
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::error::Result;

/// Comes before a name is removed or renamed.
pub(crate) async fn will_remove(call: &Call, place: &Place) -> Result<()> {
    if call.identity().attempt.is_some()
        && let Some(entry) = call.entry_at(place).await?
    {
        will_vacate(call, place, &entry);
    }
    Ok(())
}

/// A rename also takes away what it replaces.
pub(crate) async fn will_rename(
    call: &Call,
    from: &Place,
    to: &Place,
    no_replace: bool,
) -> Result<()> {
    will_remove(call, from).await?;
    if no_replace { Ok(()) } else { will_remove(call, to).await }
}

/// A link that the caller makes at `place` is not new, unless `entry` was.
fn will_vacate(call: &Call, place: &Place, entry: &Entry) {
    let is_new = match &entry.kind {
        Kind::Symlink(link) => {
            link.maker == call.identity().attempt && link.is_new(place.dir, &place.name)
        }
        Kind::File(_) => entry.generations().all(|it| it.state.sum().is_none()),
        Kind::Dir(_) | Kind::Pipe => false,
    };
    if !is_new {
        call.identity().links.will_vacate(place);
    }
}
