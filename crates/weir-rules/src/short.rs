//! `at_least` and `deadline`, by which a directory may fire without some of its members.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

/// Hundredths of a percent in the whole.
const WHOLE: u32 = 10_000;

/// When a directory may fire short.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Short {
    pub at_least: AtLeast,
    /// Counted from when that many had committed.
    pub deadline: Duration,
}

/// Neither is ever zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AtLeast {
    Files(u64),
    /// In hundredths of a percent.
    Share(u32),
}

impl AtLeast {
    /// Reads a percentage above 0 and up to 100, with two decimals at most.
    pub(crate) fn share(text: &str) -> Option<Self> {
        let number = text.trim().strip_suffix('%')?.trim_end();
        let (whole, decimals) = number.split_once('.').unwrap_or((number, ""));
        let digits = format!("{whole}{decimals:0<2}");
        let is_plain = decimals.len() <= 2 && digits.bytes().all(|it| it.is_ascii_digit());
        digits.parse().ok().filter(|it| is_plain && (1..=WHOLE).contains(it)).map(Self::Share)
    }

    /// How many of `wanted` files that is. A share is rounded up.
    pub fn of(self, wanted: u64) -> u64 {
        match self {
            Self::Files(count) => count.min(wanted),
            Self::Share(share) => {
                (u128::from(wanted) * u128::from(share)).div_ceil(WHOLE.into()) as u64
            }
        }
    }
}

impl Display for AtLeast {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Files(count) => write!(f, "{count}"),
            Self::Share(share) => write!(f, "{}%", f64::from(*share) / 100.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_is_exact_and_rounded_up() {
        let of = |text, wanted| AtLeast::share(text).map(|share| share.of(wanted));
        assert_eq!(of("95%", 1600), Some(1520));
        assert_eq!(of("99.9%", 1600), Some(1599));
        assert_eq!(of("0.01%", 3), Some(1));
        assert_eq!(of("100%", u64::MAX), Some(u64::MAX));
        for bad in ["95", "0%", "%", "100.01%", "-5%", "+5%", "1.234%", "1e1%", "٥%"] {
            assert_eq!(of(bad, 10), None, "{bad}");
        }
    }
}
