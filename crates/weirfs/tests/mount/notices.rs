//! What a scan's nodes hear of.

use super::*;

const NODES: usize = 9;
const EACH: usize = 5;

const RULES: &str = r#"
[[files]]
path = "raw/*/*.vis"
writer = "ingest"
readers = ["calibrate"]
commit = "close"
stream = true
keep = { until = "cal/{1}/{2}.vis" }

[[files]]
path = "cal/*/*.vis"
writer = "calibrate"
readers = ["image"]
commit = "close"

[[directories]]
path = "cal/*"
writer = "calibrate"
readers = ["image"]
commit = { files = 45, matching = "*.vis" }
"#;

fn start() -> Cluster {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_weir"), RULES).nodes(NODES);
    let cluster = builder.env("WEIR_LOG", "warn,weir_catalog::view=debug").start();
    cluster.shell(0, "mkdir raw cal").succeeds();
    cluster
}

/// The chunks of a node, which are others in each step.
fn chunks(node: usize, step: usize) -> Vec<usize> {
    Vec::from_iter((0..EACH).map(|nth| nth * NODES + (node + step * (nth + 1)) % NODES))
}

#[test]
fn a_wildcard_gathers_its_files_without_the_whole_directory() {
    let cluster = start();
    for node in 0..3 {
        let names = format!("$(seq {} 3 54)", 10 + node);
        let write = format!(
            "mkdir -p cal/s; for n in {names}; do head -c 100000 /dev/zero > cal/s/$n.vis; done"
        );
        cluster.task(node, "calibrate", &write).succeeds();
    }
    let received = |node| super::gathering::received_bytes(&cluster, node);
    let before = received(NODES - 1);
    let mut command = cluster.weir_command(Some(NODES - 1));
    command.args(["run", "--step", "image", "--node", cluster.name(NODES - 1)]);
    command.args(["--will-read", "cal/s/[23]*.vis", "--", "bash", "-c", "read -r"]);
    let rank = cluster.spawn(command);
    wait_until("the files to be gathered", || received(NODES - 1) >= before + 500_000);
    finish(rank);
    assert_eq!(cluster.logs().matches("a program needs the whole view").count(), 0);
}

#[test]
fn no_program_of_a_scan_needs_a_whole_directory_and_each_rank_lists_it_all() {
    let cluster = start();
    let ranks = Vec::from_iter((0..NODES).map(|node| {
        let own = chunks(node, 2);
        let code = format!(
            r#"
            print(len(os.listdir("cal/s")))
            for n in {own:?}: assert open(f"cal/s/{{n}}.vis").read() == f"chunk {{n}}""#
        );
        let mut command = cluster.weir_command(Some(node));
        command.args(["run", "--step", "image", "--node", cluster.name(node)]);
        own.iter().for_each(|n| _ = command.args(["--will-read", &format!("cal/s/{n}.vis")]));
        command.args(["--", "bash", "-c", &format!("cd $WEIR_MOUNT; {}", python(&code))]);
        cluster.spawn(command)
    }));
    let each = |step, number, line: &str| {
        Vec::from_iter((0..NODES).map(|node| {
            let own = chunks(node, number).into_iter().map(|n| format!("{n} "));
            let line = line.replace("OWN", &String::from_iter(own));
            cluster.task(node, step, &line)
        }))
    };
    let copy = "mkdir -p cal/s; for n in OWN; do cat raw/s/$n.vis > cal/s/$n.vis & done; wait";
    let calibrators = each("calibrate", 1, copy);
    let write = r#"mkdir -p raw/s; for n in OWN; do exec {fd}> raw/s/$n.vis; printf "chunk $n" >&$fd; fds+=($fd); done
        echo written; read -r; for fd in ${fds[@]}; do exec {fd}>&-; done"#;
    let mut writers = each("ingest", 0, write);
    writers.iter_mut().for_each(|writer| drop(writer.wait_for_output("written")));
    (0..NODES).for_each(|n| cluster.wait_state(0, &format!("cal/s/{n}.vis"), "growing"));
    writers.into_iter().for_each(finish);
    calibrators.into_iter().for_each(|calibrator| drop(calibrator.succeeds()));
    ranks.into_iter().for_each(|rank| assert_eq!(rank.succeeds(), "45\n"));
    assert_eq!(cluster.logs().matches("a program needs the whole view").count(), 0);
}
