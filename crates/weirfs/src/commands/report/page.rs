//! The page. It has no script and loads nothing, and `html!` escapes all text.

use std::cmp::Reverse;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::chart;
use super::night::{Night, Run, Step, duration, length};
use crate::admin::scans::Row;
use crate::text;

const MOST_ROWS: usize = 100;

pub fn render(night: &Night, scans: &[Row]) -> Markup {
    let steps = &night.steps[..night.steps.len().min(MOST_ROWS)];
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "weir: the night of " (text::moment(night.span.start)) }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                h1 { "The night of " (text::moment(night.span.start)) }
                (headline(night))
                @for gap in night.gaps.iter().take(MOST_ROWS) { p.gap { (gap) } }
                @if !scans.is_empty() { h2 { "Scans" } (super::scans::section(scans)) }
                h2 { "Timeline" }
                (chart::timeline(night, steps))
                h2 { "Steps" }
                (step_table(steps)) (left_out(night.steps.len()))
                h2 { "The slowest chain" }
                (chain(night))
                h2 { "Failures" }
                (failures(night))
                h2 { "Stalls" }
                (stalls(night))
            }
        }
    }
}

fn headline(night: &Night) -> Markup {
    let steps = || night.steps.iter().map(|(_, step)| step);
    let (files, bytes) = steps().map(committed).fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
    let failed_files = night.mishaps.iter().filter(|mishap| mishap.file.is_some()).count();
    html! {
        dl {
            div { dt { "Length" } dd { (duration(length(&night.span))) } }
            div { dt { "Saved by overlap, estimated" } dd #saved { (duration(night.saved_ns())) } }
            div { dt { "Committed" } dd { (text::count(files, "file")) ", " (text::size(bytes)) } }
            div {
                dt { "Failed" }
                dd { (text::count(failed_files, "file")) ", " (text::count(night.mishaps.len() - failed_files, "task")) }
            }
        }
    }
}

fn committed(step: &Step) -> (usize, u64) {
    let files = step.files.iter().filter(|file| file.run.outcome == Some(Ok(())));
    (files.clone().count(), files.map(|file| file.bytes).sum())
}

fn step_table(steps: &[(String, Step)]) -> Markup {
    let header =
        ["Step", "Tasks", "Failed", "Running", "Files", "Size", "Ran for", "Waiting", "Alone"];
    let count =
        |step: &Step, holds: fn(&Run) -> bool| step.tasks.iter().filter(|task| holds(task)).count();
    html! {
        table #steps {
            (heads(&header))
            @for (name, step) in steps {
                @let (files, bytes) = committed(step);
                tr {
                    td.name { (name) } td { (step.tasks.len()) }
                    td { (count(step, |task| matches!(task.outcome, Some(Err(_))))) }
                    td { (count(step, |task| task.outcome.is_none())) }
                    td { (files) } td { (text::size(bytes)) } td { (duration(step.running_ns())) }
                    td { (format!("{:.0}%", 100.0 * step.waiting_share())) } td { (duration(step.working_ns())) }
                }
            }
        }
        p.note {
            "Waiting is the part of its tasks' time for which they were blocked on inputs, by sampling. Alone is the rest: "
            "how long the step would take with its inputs ready. The time saved is the sum of those, less the time for which any task ran."
        }
    }
}

fn chain(night: &Night) -> Markup {
    let first = night.chain.len().saturating_sub(MOST_ROWS);
    html! {
        table #chain {
            (heads(&["File", "Step", "Node", "Committed at", "After its input", ""]))
            @for (index, (step, file)) in night.chain.iter().enumerate().skip(first) {
                @let (span, input) = (&file.run.span, index.checked_sub(1).map(|before| &night.chain[before].1));
                tr {
                    td.name { (file.path) } td.name { (step) } td { (file.run.node) }
                    td { (duration(span.end - night.span.start)) }
                    td { @if let Some(input) = input { (duration(span.end - input.run.span.end)) } }
                    td.wide { (chart::bar(night, span)) }
                }
            }
        }
        (left_out(night.chain.len()))
        p.note { "It ends with the night's last file. Before each stands the last to commit of the files that its task had opened." }
    }
}

fn failures(night: &Night) -> Markup {
    html! {
        @if night.mishaps.is_empty() { p { "None." } } @else {
            table #failures {
                (heads(&["Time", "What", "Step", "Node", "Cause"]))
                @for mishap in night.mishaps.iter().take(MOST_ROWS) {
                    tr {
                        td { (text::moment(mishap.at_ns)) }
                        td.name[mishap.file.is_some()] { (mishap.what) } td.name { (mishap.step) } td { (mishap.node) }
                        td.words { (text::printable(&mishap.cause)) }
                    }
                }
            }
            (left_out(night.mishaps.len()))
        }
    }
}

fn stalls(night: &Night) -> Markup {
    let all = night
        .steps
        .iter()
        .flat_map(|(name, step)| step.stalls.iter().map(move |stall| (name, stall)));
    let mut all: Vec<_> = all.collect();
    all.sort_by_key(|(_, stall)| Reverse(length(&stall.span)));
    html! {
        @if all.is_empty() { p { "No task was seen to wait 0.1 s for room, a second copy or the cluster." } } @else {
            table #stalls {
                (heads(&["Time", "Lasted", "Step", "Node", "Waiting"]))
                @for (step, stall) in all.iter().take(MOST_ROWS) {
                    tr {
                        td { (text::moment(stall.span.start)) } td { (duration(length(&stall.span))) }
                        td.name { (step) } td { (stall.node) }
                        td.words { (stall.wanted.words()) " " span.name { (stall.path) } }
                    }
                }
            }
            (left_out(all.len()))
        }
    }
}

fn heads(names: &[&str]) -> Markup {
    html! { tr { @for name in names { th { (name) } } } }
}

fn left_out(rows: usize) -> Markup {
    html! { @if rows > MOST_ROWS { p.note { (rows - MOST_ROWS) " more are not shown." } } }
}
