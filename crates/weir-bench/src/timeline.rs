//! When each step of a night was at work, drawn in characters.

use weir_telescope::clock::seconds_between;
use weir_telescope::log::{FileTiming, Role};

pub const STEPS: [(&str, Role); 3] =
    [("ingest", Role::Ingest), ("calibrate", Role::Calibrate), ("image", Role::Image)];
const WIDTH: usize = 60;

/// One line for each step. `span_s` is the full width, so that two runs can share a scale.
pub fn draw(files: &[FileTiming], span_s: f64) -> String {
    let ingest = files.iter().filter(|file| file.role == Role::Ingest);
    let start_ns = ingest.map(|file| file.began_ns).min().unwrap_or(0);
    let column = |at_ns| {
        ((seconds_between(start_ns, at_ns) / span_s * WIDTH as f64) as usize).min(WIDTH - 1)
    };
    let lines = STEPS.map(|(name, role)| {
        let mut cells = ['·'; WIDTH];
        for file in files.iter().filter(|file| file.role == role) {
            let first = column(file.began_ns);
            cells[first..=column(file.done_ns).max(first)].fill('█');
        }
        format!("  {name:9} {}\n", String::from_iter(cells))
    });
    lines.concat()
}

/// The scale that goes under the last drawing.
pub fn axis(span_s: f64) -> String {
    format!("  {:9} 0 s{:>2$}\n", "", format!("{span_s:.1} s"), WIDTH - 3)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_fills_the_columns_in_which_it_worked() {
        let file = |role, from_s: f64, to_s: f64| FileTiming {
            began_ns: (from_s * 1e9) as u64,
            done_ns: (to_s * 1e9) as u64,
            ..FileTiming::begin(role, 0, 0, 0)
        };
        let files = [file(Role::Ingest, 100.0, 129.5), file(Role::Image, 150.5, 160.0)];
        let drawing = draw(&files, 60.0);
        let lines: Vec<_> = drawing.lines().collect();
        assert_eq!(lines[0], format!("  ingest    {}{}", "█".repeat(30), "·".repeat(30)));
        assert_eq!(lines[1], format!("  calibrate {}", "·".repeat(60)));
        assert_eq!(lines[2], format!("  image     {}{}", "·".repeat(50), "█".repeat(10)));
    }
}
