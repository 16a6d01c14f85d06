//! Sizes as people write them. The arithmetic is exact, because a `bytes` rule must be.

/// Why some text is not a size.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not a size: {why}")]
pub struct SizeError {
    text: String,
    why: &'static str,
}

/// Reads a size in bytes, such as `4096`, `64MiB`, `150 MB` or `1.5G`.
///
/// `kB`, `MB`, … are powers of 1,000. `KiB`, `MiB`, … and a bare `K`, `M`, … are powers of 1,024.
/// Case is ignored, and a fraction of a byte is dropped.
pub fn parse_size(text: &str) -> Result<u64, SizeError> {
    measure(text).map(|(bytes, _)| bytes)
}

/// Like [`parse_size`], but refuses a fraction of a byte.
pub(crate) fn parse_exact_size(text: &str) -> Result<u64, SizeError> {
    match measure(text)? {
        (bytes, true) => Ok(bytes),
        _ => Err(SizeError { text: text.into(), why: "it is not a whole number of bytes" }),
    }
}

/// The whole bytes, and whether that is all.
fn measure(text: &str) -> Result<(u64, bool), SizeError> {
    let error = |why| SizeError { text: text.into(), why };
    if text.contains(',') {
        return Err(error("a comma is ambiguous; write 1500 or 1.5"));
    }
    let trimmed = text.trim();
    let unit = trimmed.trim_start_matches(|c: char| c.is_ascii_digit() || matches!(c, '.' | '_'));
    let number = trimmed[..trimmed.len() - unit.len()].replace('_', "");
    let (whole, fraction) = number.split_once('.').unwrap_or((&number, ""));
    let digits = format!("{whole}{fraction}");
    if digits.is_empty() || fraction.contains('.') {
        return Err(error("write a number and a unit, as in 64MiB or 2GB"));
    }
    let unit_bytes = unit_bytes(&unit.trim_start().to_ascii_lowercase())
        .ok_or_else(|| error("the units are B, kB, MB, GB, TB, PB and KiB, MiB, GiB, TiB, PiB"))?;
    if unit_bytes == 1 && !fraction.is_empty() {
        return Err(error("a number with a decimal point needs a unit, as in 1.5GB"));
    }
    let exact = || {
        let scaled = digits.parse::<u128>().ok()?.checked_mul(unit_bytes)?;
        let scale = 10_u128.checked_pow(fraction.len().try_into().ok()?)?;
        Some((u64::try_from(scaled / scale).ok()?, scaled % scale == 0))
    };
    exact().ok_or_else(|| error("it does not fit in 64 bits"))
}

fn unit_bytes(unit: &str) -> Option<u128> {
    if matches!(unit, "" | "b" | "byte" | "bytes") {
        return Some(1);
    }
    let (prefix, suffix) = unit.split_at_checked(1)?;
    let power = "kmgtp".find(prefix)? as u32 + 1;
    match suffix {
        "b" => Some(1000_u128.pow(power)),
        "" | "i" | "ib" => Some(1024_u128.pow(power)),
        _ => None,
    }
}
