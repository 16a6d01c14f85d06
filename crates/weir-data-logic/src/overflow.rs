//! When a node moves bytes to the shared disk, and which files go first.
//!
//! The first step's writers stall at their share of the node's room, so all is measured against that.

use weir_core::GenId;

use crate::room::Room;

/// What a file takes beside its bytes, at the least. Without it, no number of tiny files would be enough.
const LEAST_BYTES: u64 = 64;
/// The most files that one round moves.
const MOST_CHOSEN: usize = 1024;

/// A whole copy on this node.
pub struct Candidate {
    pub id: GenId,
    /// What it takes of the node's room.
    pub bytes: u64,
    pub was_written_here: bool,
}

/// How many bytes of whole files are to leave. It is 0 until writers are about to stall, and then
/// enough that the node takes repairs again.
pub fn excess_bytes(room: &Room) -> u64 {
    let sixteenth = room.writers_share(0) / 16;
    if room.kept_bytes > 14 * sixteenth { room.kept_bytes - 11 * sixteenth } else { 0 }
}

/// Whether files that cannot move whole are to move in parts. That writes their bytes more than once,
/// so it is left to the last moment.
pub fn needs_parts(room: &Room) -> bool {
    room.kept_bytes > room.writers_share(0) / 16 * 15
}

/// Enough files to free `bytes`, if there are as many, and whether there are.
///
/// Files that have stayed longest are least likely to be freed soon. Both holders of one may be full
/// at once, so among the oldest each takes its own first.
pub fn choose(oldest_first: impl Iterator<Item = Candidate>, bytes: u64) -> (Vec<GenId>, bool) {
    let up_to = |mut left: u64| {
        move |it: &Candidate| {
            let is_needed = left > 0;
            left = left.saturating_sub(it.bytes.max(LEAST_BYTES));
            is_needed
        }
    };
    let oldest = oldest_first.take(MOST_CHOSEN).take_while(up_to(bytes.saturating_mul(2)));
    let mut oldest = Vec::from_iter(oldest);
    let is_enough = oldest.iter().map(|it| it.bytes).sum::<u64>() >= bytes;
    oldest.sort_by_key(|it| !it.was_written_here);
    (oldest.into_iter().take_while(up_to(bytes)).map(|it| it.id).collect(), is_enough)
}

#[cfg(test)]
mod tests {
    use weir_core::Incarnation;

    use super::*;
    use crate::room::{Class, Ranks};

    #[test]
    fn files_leave_before_any_writer_stalls_and_until_repairs_are_taken() {
        for last_writer in 0..4 {
            let ranks = Ranks { last_writer, has_later: true };
            let (memory_bytes, spill_bytes) = (64 << 20, 192 << 20);
            let empty = Room { memory_bytes, spill_bytes, ranks, ..Room::default() };
            for kept_bytes in (0..256).map(|mib| mib << 20) {
                let room = Room { kept_bytes, ..empty };
                match excess_bytes(&room) {
                    0 => {
                        assert!(room.bytes_for(Class::Home { rank: 0 }) > 0 && !needs_parts(&room))
                    }
                    bytes => {
                        assert!(!Room { kept_bytes: kept_bytes - bytes, ..room }.is_crowded_by(0))
                    }
                }
            }
        }
    }

    #[test]
    fn the_oldest_go_and_among_those_its_own() {
        let serials = |bytes, wanted_bytes| {
            let files = (0..100).map(|serial| Candidate {
                id: GenId { home: Incarnation(1), serial },
                bytes,
                was_written_here: serial % 3 == 1,
            });
            let (ids, is_enough) = choose(files, wanted_bytes);
            (Vec::from_iter(ids.iter().map(|id| id.serial)), is_enough)
        };
        assert_eq!(serials(1000, 2500), (vec![1, 4, 0], true));
        assert_eq!(serials(1000, 0), (vec![], true));
        let (tiny, is_enough) = serials(1, 1 << 20);
        assert_eq!((tiny.len(), is_enough), (100, false));
    }
}
