//! Bytes reach a reader of ruled directories before it asks for them.

use crate::*;

const MB: u64 = 1_000_000;

fn start_six() -> Cluster {
    Cluster::builder(env!("CARGO_BIN_EXE_weir"), PIPELINE).nodes(6).memory("1GiB").start()
}

fn received_bytes(cluster: &Cluster, node: usize) -> u64 {
    cluster.status().nodes[node].more["received_bytes"].as_u64().unwrap()
}

/// Writes the two members of each of these sets, of one megabyte each.
fn write_sets(cluster: &Cluster, sets: &str) {
    let fill = format!("for i in 1 2; do head -c {MB} /dev/zero > sets/$s/$i.dat; done");
    cluster.task(0, "w", &format!("for s in {sets}; do mkdir -p sets/$s; {fill}; done")).succeeds();
}

#[test]
fn a_task_that_takes_every_third_directory_is_sent_its_next_ones() {
    let cluster = start_six();
    write_sets(&cluster, "s02 s05");
    let line =
        "ls sets/s02 sets/s05 > /dev/null; echo listed; read -r; cat sets/s{08,11,14}/* | wc -c";
    let home_had = received_bytes(&cluster, 0);
    let mut reader = cluster.task(5, "r", line);
    reader.wait_for_output("listed");
    wait_until("the writer's node to be told", || received_bytes(&cluster, 0) > home_had);
    let before = received_bytes(&cluster, 5);
    write_sets(&cluster, "s08 s11 s14");
    assert!(received_bytes(&cluster, 5) >= before + 6 * MB);
    reader.send_line("");
    assert_eq!(reader.succeeds(), "listed\n6000000\n");
    assert!(received_bytes(&cluster, 5) < before + 7 * MB);
}

#[test]
fn members_are_fetched_ahead_of_a_task_that_opens_them_in_order() {
    let cluster = start_six();
    let fill = format!("for i in $(seq 10 29); do head -c {MB} /dev/zero > $i; done");
    let line = format!("mkdir -p sets/a; cd sets/a; {fill}; touch 3.dat 4.dat");
    cluster.task(0, "w", &line).succeeds();
    let code = r#"
        names = sorted(os.listdir("sets/a"))
        def read(names): print(sum(open("sets/a/" + name, "rb").read().count(0) for name in names))
        read(names[:9]); input(); read(names[9:])"#;
    let mut reader = cluster.task(5, "r", &python(code));
    reader.wait_for_output("9000000\n");
    wait_until("members that are not open yet", || received_bytes(&cluster, 5) >= 16 * MB);
    reader.send_line("");
    assert_eq!(reader.succeeds(), "9000000\n11000000\n");
    assert!(received_bytes(&cluster, 5) < 21 * MB);
}
