use super::{Blow, table};
use crate::check::{History, Limits};
use crate::record::{Event, Fault, Line, Op, Outcome};
use crate::rules::Step;

fn line(at_ms: i64, event: Event) -> Line {
    Line { at_ns: at_ms * 1_000_000, event }
}

/// A task that makes one call, and exits 0.
fn task(step: Step, node: &str, path: &str, op: Op, from_ms: i64, to_ms: i64) -> [Line; 6] {
    let id = from_ms as u64;
    let (began_ns, outcome) = (from_ms * 1_000_000, Outcome::Done);
    [
        line(from_ms, Event::Launch { task: id, step, node: node.into(), name: None }),
        line(from_ms, Event::Handle { task: id, handle: id, path: path.into() }),
        line(from_ms, Event::Call { handle: id, op }),
        line(to_ms, Event::Return { handle: id, began_ns, outcome }),
        line(to_ms, Event::Quit { task: id, status: 0, on_purpose: false }),
        line(to_ms, Event::Exit { task: id, status: 0, stderr: String::new() }),
    ]
}

#[test]
fn a_fault_is_charged_with_the_calls_and_scans_of_the_nodes_that_it_spared() {
    let mut lines = [
        task(Step::Ingest, "n1", "a/scan-0/0.close", Op::Create, 1000, 1007),
        task(Step::Image, "n2", "a/scan-0", Op::List, 1001, 1027),
        // It runs into the fault.
        task(Step::Ingest, "n1", "a/scan-1/0.close", Op::Create, 9900, 10_200),
        task(Step::Image, "n2", "a/scan-1", Op::List, 9901, 11_000),
        task(Step::Ingest, "n3", "a/scan-2/0.close", Op::Create, 11_000, 20_000),
        task(Step::Image, "n2", "a/scan-2", Op::List, 11_001, 25_000),
    ]
    .concat();
    let (fault, since_ns) = (Fault::Silence, 10_000_000_000);
    lines.extend([
        line(10_001, Event::Fault { fault, node: "n3".into(), since_ns }),
        line(20_000, Event::Heal { node: "n3".into() }),
        line(21_000, Event::Calm),
    ]);
    let table = table(&History::new(lines, Limits::default()).unwrap());
    let rows: Vec<Vec<_>> = table.lines().map(|row| row.split_whitespace().collect()).collect();
    assert_eq!(rows.len(), 4, "{table}");
    assert_eq!(rows[2][1..9], ["Silence", "n3", "1", "300", "300", "1", "800", "800"]);
    assert_eq!(rows[3][..9], ["Before", "any", "fault", "1", "7", "7", "1", "20", "20"]);
}

#[test]
fn a_fault_needs_a_known_kind_and_a_node() {
    let blow: Blow = "30s kill 15s n3 n4".parse().unwrap();
    assert_eq!((blow.after.as_secs(), blow.nodes.join(" ").as_str()), (30, "n3 n4"));
    assert!("30s kill 15s".parse::<Blow>().is_err());
    assert!("30s burn 15s n3".parse::<Blow>().is_err());
}
