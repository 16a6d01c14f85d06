//! Which slice of a file this node's programs are likely to read, by the last two files.

use std::ops::Range;

/// A smaller file comes nearly whole with its open.
pub const LEAST_FILE_BYTES: u64 = 1 << 20;
/// A slice is at most this fraction of its file.
const MOST_SHARE: u64 = 3;
/// Programs and the kernel round offsets by up to about this much.
const SLACK_BYTES: u64 = 8 << 10;

/// What was read of a file of some size.
#[derive(Clone)]
struct Slice {
    read: Range<u64>,
    of_bytes: u64,
}

/// The last two files that this node has read from others, if it read only a slice of each.
#[derive(Default)]
pub(crate) struct Habit([Option<Slice>; 2]);

impl Slice {
    fn scaled_to(&self, bytes: u64) -> Range<u64> {
        let scale =
            |at: u64| (u128::from(at) * u128::from(bytes) / u128::from(self.of_bytes)) as u64;
        scale(self.read.start)..scale(self.read.end)
    }
}

fn is_alike(one: &Range<u64>, other: &Range<u64>) -> bool {
    let slack = (one.end - one.start) / 2 + SLACK_BYTES;
    one.start.abs_diff(other.start) <= slack && one.end.abs_diff(other.end) <= slack
}

impl Habit {
    /// The same offsets again, or else the same share of the file.
    pub fn expect(&self, bytes: u64) -> Option<Range<u64>> {
        let [Some(before), Some(last)] = &self.0 else { return None };
        let read = match before.read == last.read && before.of_bytes != last.of_bytes {
            true => last.read.clone(),
            false if is_alike(&before.scaled_to(last.of_bytes), &last.read) => {
                last.scaled_to(bytes)
            }
            false => return None,
        };
        let read = read.start.saturating_sub(SLACK_BYTES)..bytes.min(read.end + SLACK_BYTES);
        (bytes >= LEAST_FILE_BYTES && !read.is_empty()).then_some(read)
    }

    pub fn learn(&mut self, read: Range<u64>, of_bytes: u64) {
        let is_slice = read.end - read.start <= of_bytes / MOST_SHARE;
        self.0 = [self.0[1].take(), is_slice.then_some(Slice { read, of_bytes })];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    fn expected(reads: &[(Range<u64>, u64)], mb: u64) -> Option<Range<u64>> {
        let mut habit = Habit::default();
        reads.iter().for_each(|(it, mb)| habit.learn(it.start * MB..it.end * MB, mb * MB));
        habit.expect(mb * MB).map(|it| (it.start + SLACK_BYTES) / MB..it.end / MB)
    }

    #[test]
    fn two_slices_foretell_the_same_offsets_or_the_same_share() {
        assert_eq!(expected(&[(20..30, 100), (20..30, 150)], 200), Some(20..30));
        assert_eq!(expected(&[(20..30, 100), (30..45, 150)], 200), Some(40..60));
    }

    #[test]
    fn one_slice_two_that_differ_or_a_whole_file_foretell_nothing() {
        assert_eq!(expected(&[(20..30, 100)], 100), None);
        assert_eq!(expected(&[(20..30, 100), (60..70, 100)], 100), None);
        assert_eq!(expected(&[(20..30, 100), (20..30, 100), (0..100, 100)], 100), None);
    }
}
