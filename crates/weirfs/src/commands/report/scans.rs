//! The scans' timeline and table. Their size does not depend on how many scans the night had.

use itertools::Itertools;
use maud::{Markup, html};
use weir_core::Stage;

use crate::admin::scans::{Leg, Row, State, seconds, stage_words};
use crate::text;

const MOST_COLUMNS: usize = 300;
const MOST_ROWS: usize = 60;
/// The time in which neither the last member nor the last reader was under way.
const BETWEEN: &str = "between";

pub fn section(rows: &[Row]) -> Markup {
    let count = |is_so: fn(&Row) -> bool| rows.iter().filter(|row| is_so(row)).count();
    let times = Vec::from_iter(rows.iter().filter_map(length).sorted_by(f64::total_cmp));
    html! {
        dl #scan-counts {
            div { dt { "Done" } dd { (count(|row| row.state == State::Done)) " of " (rows.len()) } }
            div { dt { "Short" } dd { (count(|row| row.short)) } }
            div { dt { "Late" } dd { (count(|row| row.late)) } }
            div { dt { "Stuck or failed" } dd { (count(|row| matches!(row.state, State::Stuck | State::Failed))) } }
            @if let Some(&longest) = times.last() {
                div { dt { "From the last input: median" } dd { (seconds(times[(times.len() - 1) / 2])) } }
                div { dt { "Longest" } dd { (seconds(longest)) } }
            }
        }
        @if rows.len() > MOST_ROWS { (columns(rows)) }
        p.legend {
            @for stage in Stage::ALL { span { i.(stage_words(stage)[0]) {} (stage_words(stage)[1]) } }
            span { i.(BETWEEN) {} "waiting for its rule or a reader" } span { i.firing {} "firing" }
        }
        (table(rows))
    }
}

/// From its last input to its result, or else to its firing.
fn length(row: &Row) -> Option<f64> {
    row.seconds_to_result.or(row.seconds_to_firing)
}

/// Each stage that lies in that time: its class, and its start and end in seconds.
fn stretches(row: &Row) -> Vec<(&'static str, f64, f64)> {
    let (Some(zero), Some(firing), Some(end)) =
        (row.last_input_at, row.seconds_to_firing, length(row))
    else {
        return Vec::new();
    };
    let mut all = vec![(BETWEEN, 0.0, end)];
    let mut add = |leg: &Leg, from: f64, to: f64| {
        let mut at = leg.from - zero;
        for stage in Stage::ALL {
            let start = at.max(from);
            at += leg.spent(stage);
            all.extend((start < at.min(to)).then_some((stage_words(stage)[0], start, at.min(to))));
        }
    };
    row.last_member.iter().for_each(|leg| add(leg, 0.0, firing));
    row.last_result.iter().for_each(|leg| add(leg, firing, end));
    all
}

/// A column for each few scans, which shows the slowest of them.
fn columns(rows: &[Row]) -> Markup {
    let each = rows.len().div_ceil(MOST_COLUMNS);
    let time = |row: &&Row| length(row).unwrap_or(0.0);
    let slowest = |some: &'_ [Row]| some.iter().position_max_by(|a, b| time(a).total_cmp(&time(b)));
    let groups = Vec::from_iter(rows.chunks(each).filter_map(|it| Some((it, &it[slowest(it)?]))));
    let top = scale(groups.iter().map(|it| time(&it.1)).collect());
    let is_flawed = |row: &Row| row.short || matches!(row.state, State::Stuck | State::Failed);
    let moments =
        || rows.iter().filter_map(|row| row.fired_at).map(|at| text::moment((at * 1e9) as i64));
    html! {
        div.timeline #scan-chart {
            div.scale { span { (seconds(top)) } span { (seconds(top / 2.0)) } span { "0" } }
            svg.tall viewBox={ "0 -6 " (groups.len()) " 106" } preserveAspectRatio="none" role="img" aria-label="Each scan's time from its last input" {
                @for (x, (some, row)) in groups.iter().enumerate() {
                    g {
                        title { (row.shown_path()) ": " (row.words()) ", " (seconds(time(row))) }
                        @for (class, from, to) in stretches(row).into_iter().filter(|it| it.1 < top) {
                            @let [from, to] = [from, to.min(top)].map(|at| 100.0 - 100.0 * at / top);
                            path.(class) d=(format!("M{x} {from:.1}V{to:.1}h1V{from:.1}Z")) {}
                        }
                        @if some.iter().any(is_flawed) { path.failures d={ "M" (x) " -6v4h1v-4Z" } {} }
                    }
                }
            }
            div {}
            div.axis { @for moment in moments().next().into_iter().chain(moments().next_back()) { span { (moment) } } }
        }
        p.note {
            "Each column is the slowest of " (text::count(each, "scan")) ", and may be cut off. "
            "A red mark above it stands for one that is short, stuck or failed."
        }
    }
}

/// The longest of `times`, unless a few would flatten all the rest.
fn scale(mut times: Vec<f64>) -> f64 {
    times.sort_by(f64::total_cmp);
    let at = |nth: usize| times.get(nth).copied().unwrap_or(0.0);
    at(times.len().saturating_sub(1)).min(10.0 * at(times.len() * 3 / 4)).max(0.001)
}

fn table(rows: &[Row]) -> Markup {
    let weight = |row: &Row| {
        let is_lost = matches!(row.state, State::Stuck | State::Failed);
        (is_lost, row.short, row.late, (length(row).unwrap_or(0.0) * 1000.0) as u64)
    };
    // Half of the room is for the slowest, however many are short.
    let all = || 0..rows.len();
    let slowest = all().k_largest_by_key(MOST_ROWS / 2, |&nth| weight(&rows[nth]).3);
    let worst = all().k_largest_by_key(MOST_ROWS, |&nth| weight(&rows[nth]));
    let shown = slowest.chain(worst).unique().take(MOST_ROWS).sorted();
    let shown = Vec::from_iter(shown.map(|nth| &rows[nth]));
    let top = scale(shown.iter().filter_map(|row| length(row)).collect());
    html! {
        table #scans {
            tr {
                @for head in ["Directory", "State", "Members", "Fired", "Result", "Last member"] { th { (head) } }
                th.wide { div.axis { span { "0" } span { (seconds(top)) } } }
            }
            @for row in &shown {
                @let cells = row.cells();
                tr.explained[row.cause.is_some()] {
                    td.name { (cells[0]) } td.flagged[row.cause.is_some()] { (cells[1]) }
                    @for cell in &cells[2..5] { td { (cell) } }
                    td.name { (cells[5]) } td { (bar(row, top)) }
                }
                @if let Some(cause) = &row.cause { tr { td {} td.words.note colspan="6" { (cause) } } }
            }
        }
        p.note {
            "Times count from the last write to the scan's inputs. A bar has the last member's time, and then the last reader's."
            @if rows.len() > shown.len() {
                " These are the slowest and the most troubled. " code { "weir progress" } " has the other " (rows.len() - shown.len()) "."
            }
        }
    }
}

fn bar(row: &Row, top: f64) -> Markup {
    html! {
        svg.scan viewBox="0 0 400 10" preserveAspectRatio="none" {
            @for (class, from, to) in stretches(row) {
                @let [from, to] = [from, to].map(|at| 398.0 * at / top);
                path.(class) d=(format!("M{from:.1} 1H{to:.1}V9H{from:.1}Z")) {}
            }
            @if let Some(at) = row.seconds_to_firing {
                path.firing d=(format!("M{:.1} 0h2V10h-2Z", 398.0 * at / top)) {}
            }
        }
    }
}
