//! The timeline. Its size does not depend on how many files the night had.

use std::fmt::Write;

use maud::{Markup, html};

use super::night::{Night, Span, Step, duration, length};

const COLUMNS: usize = 400;
const TICKS: i64 = 5;

pub fn timeline(night: &Night, steps: &[(String, Step)]) -> Markup {
    html! {
        div.timeline {
            @for (name, step) in steps {
                @let failures = night.mishaps.iter().filter(|mishap| mishap.step == *name);
                div.name { (name) }
                svg viewBox={ "0 0 " (COLUMNS) " 100" } preserveAspectRatio="none" role="img" aria-label=(name) {
                    path.tasks d=(area(night, step.tasks.iter().map(|task| task.span.clone()), 100.0)) {}
                    path.files d=(area(night, step.files.iter().map(|file| file.run.span.clone()), 80.0)) {}
                    path.stalls d=(area(night, step.stalls.iter().map(|stall| stall.span.clone()), 25.0)) {}
                    path.failures d=(area(night, failures.map(|mishap| mishap.at_ns..mishap.at_ns), 100.0)) {}
                }
            }
            div {}
            div.axis { @for tick in 0..=TICKS { span { (duration(length(&night.span) / TICKS * tick)) } } }
        }
        p.legend {
            span { i.tasks {} "tasks running" } span { i.files {} "files being written" }
            span { i.stalls {} "stalls" } span { i.failures {} "failures" }
        }
    }
}

/// Where `span` lies in the night.
pub fn bar(night: &Night, span: &Span) -> Markup {
    html! {
        svg.bar viewBox={ "0 0 " (COLUMNS) " 100" } preserveAspectRatio="none" {
            path.files d=(area(night, [span.clone()].into_iter(), 100.0)) {}
        }
    }
}

/// The outline of how many of `spans` touch each column, with the most at `height`.
fn area(night: &Night, spans: impl Iterator<Item = Span>, height: f64) -> String {
    let column = |at_ns: i64| {
        let part = (at_ns - night.span.start) as f64 / length(&night.span).max(1) as f64;
        ((part * COLUMNS as f64) as usize).min(COLUMNS - 1)
    };
    let mut counts = [0i64; COLUMNS + 1];
    for span in spans {
        counts[column(span.start)] += 1;
        counts[column(span.end) + 1] -= 1;
    }
    (1..=COLUMNS).for_each(|x| counts[x] += counts[x - 1]);
    let most = counts.iter().fold(1, |most, count| most.max(*count)) as f64;
    let mut outline = String::from("M0 100");
    for (x, count) in
        counts.iter().enumerate().filter(|(x, count)| *x == 0 || counts[x - 1] != **count)
    {
        let _ = write!(outline, "H{x}V{:.0}", (100.0 - height * *count as f64 / most).floor());
    }
    outline + "Z"
}
