//! Bytes reach a reader's node before it asks for them, and do not reach nodes that will not read them.

use crate::*;

const KB: u64 = 1000;
/// Each has 100 KB. Two more, which are empty, fire their directory.
const FILES: u64 = 120;
const ALL_BYTES: u64 = FILES * 100 * KB;

fn start_six() -> Cluster {
    Cluster::builder(env!("CARGO_BIN_EXE_weir"), PIPELINE).nodes(6).memory("1GiB").start()
}

pub fn received_bytes(cluster: &Cluster, node: usize) -> u64 {
    cluster.status().nodes[node].more["received_bytes"].as_u64().unwrap()
}

/// Holds all of a set's files open and whole until it gets a line. It first runs `then` on each.
fn grow_set(cluster: &Cluster, set: &str, then: &str) -> Running {
    let code = format!(
        r#"
        os.makedirs("sets/{set}", exist_ok=True)
        files = [open(f"sets/{set}/{{n:03}}", "wb", 0) for n in range({FILES})]
        for n, file in enumerate(files): file.write(bytes([n]) * 100_000)
        print("written"); input()
        for n, file in enumerate(files): {then}; file.close()
        for name in "ab": open(f"sets/{set}/{{name}}.dat", "w").close()"#
    );
    let mut writer = cluster.task(0, "w", &python(&code));
    writer.wait_for_output("written");
    writer
}

/// Reads the `chosen` of a set's files in a shuffled order, and checks them against `expected`.
fn read_set(set: &str, chosen: &str, expected: &str) -> String {
    python(&format!(
        r#"
        import random
        names = sorted(name for name in os.listdir("sets/{set}") if name.isdigit())[{chosen}]
        random.Random(1).shuffle(names)
        for n in map(int, names): assert open(f"sets/{set}/{{n:03}}", "rb").read() == {expected}
        print(len(names))"#
    ))
}

const AS_WRITTEN: &str = "bytes([n]) * 100_000";

#[test]
fn a_directory_is_gathered_while_it_grows_and_is_not_sent_again() {
    let cluster = start_six();
    let reader = cluster.task(5, "r", &read_set("a", ":", AS_WRITTEN));
    let writer = grow_set(&cluster, "a", "pass");
    wait_until("the growing files", || received_bytes(&cluster, 5) >= ALL_BYTES);
    finish(writer);
    assert_eq!(reader.succeeds(), format!("{FILES}\n"));
    assert!(received_bytes(&cluster, 5) < ALL_BYTES * 3 / 2);
}

#[test]
fn gathered_bytes_that_are_then_rewritten_or_cut_are_never_read() {
    let cluster = start_six();
    let expected = "bytes([255] * 3) + bytes([n]) * (99_997 - n % 2 * 50_000)";
    let reader = cluster.task(5, "r", &read_set("a", ":", expected));
    let change =
        "file.seek(0); file.write(bytes([255] * 3)); file.truncate(100_000 - n % 2 * 50_000)";
    let writer = grow_set(&cluster, "a", change);
    wait_until("the growing files", || received_bytes(&cluster, 5) >= ALL_BYTES);
    finish(writer);
    assert_eq!(reader.succeeds(), format!("{FILES}\n"));
}

#[test]
fn the_loss_of_the_gathering_node_costs_the_writer_and_the_next_reader_nothing() {
    let cluster = start_six();
    // The directories come as second copies, which are lost with the node.
    for set in ["a", "b"] {
        let before = received_bytes(&cluster, 3);
        let mut reader = cluster.task(3, "r", &read_set(set, ":", AS_WRITTEN));
        let writer = grow_set(&cluster, set, "pass");
        wait_until("the growing files", || received_bytes(&cluster, 3) >= before + ALL_BYTES);
        if set == "b" {
            cluster.kill(3);
            reader = cluster.task(4, "r", &read_set(set, ":", AS_WRITTEN));
        }
        finish(writer);
        assert_eq!(reader.succeeds(), format!("{FILES}\n"));
    }
}

#[test]
fn of_many_nodes_that_wait_for_a_directory_only_one_pulls_it_all() {
    let cluster = start_six();
    let part =
        |node: usize| cluster.task(node, "r", &read_set("a", &format!("{node}::60"), AS_WRITTEN));
    let readers: Vec<_> = (1..6).map(part).collect();
    let writer = grow_set(&cluster, "a", "pass");
    wait_until("one to have it", || (1..6).any(|node| received_bytes(&cluster, node) >= ALL_BYTES));
    finish(writer);
    readers.into_iter().for_each(|reader| assert_eq!(reader.succeeds(), "2\n"));
    // Once for the second copies, and once for that node.
    assert!((1..6).map(|node| received_bytes(&cluster, node)).sum::<u64>() < ALL_BYTES * 5 / 2);
}

#[test]
fn a_task_that_reads_a_slice_of_each_file_is_sent_those_slices_ahead_and_no_more() {
    let cluster = start_six();
    let write = r#"
        os.makedirs("sets/a")
        for n in range(60): open(f"sets/a/{n:03}", "wb").write(bytes([n]) * (2_000_000 + n * 20_000))
        for name in "ab": open(f"sets/a/{name}.dat", "w").close()"#;
    cluster.task(0, "w", &python(write)).succeeds();
    let before = received_bytes(&cluster, 5);
    let read = r#"
        for n, name in enumerate(sorted(os.listdir("sets/a"))[:60]):
            if n == 16: print("paused"); input()
            with open(f"sets/a/{name}", "rb", 0) as file:
                size = os.fstat(file.fileno()).st_size
                file.seek(size // 2)
                assert file.read(size // 20) == bytes([n]) * (size // 20)"#;
    let mut reader = cluster.task(5, "r", &python(read));
    reader.wait_for_output("paused");
    wait_until("later slices", || received_bytes(&cluster, 5) - before > 3500 * KB);
    finish(reader);
    // The slices have 7.8 MB, and the files 155.
    assert!(received_bytes(&cluster, 5) - before < 15_000 * KB);
}

#[test]
fn a_task_is_sent_what_it_says_that_it_will_read_and_no_more() {
    let cluster = start_six();
    finish(grow_set(&cluster, "early", "pass"));
    let before = received_bytes(&cluster, 5);
    let line = format!(
        "cd $WEIR_MOUNT; read -r; \"$WEIR\" will-read sets/late; echo told; read -r; {}",
        read_set("late", ":", AS_WRITTEN)
    );
    let run = ["run", "--step", "r", "--node", "n6", "--will-read", "sets/*/0[0-5]?", "--"];
    let mut reader = cluster.spawn_weir(&[&run[..], &["bash", "-ec", &line]].concat());
    wait_until("the half that it named", || received_bytes(&cluster, 5) >= ALL_BYTES / 2);
    assert!(received_bytes(&cluster, 5) < before + ALL_BYTES * 6 / 10);
    reader.send_line("");
    reader.wait_for_output("told");
    let (before, writer) = (received_bytes(&cluster, 5), grow_set(&cluster, "late", "pass"));
    wait_until("the later set", || received_bytes(&cluster, 5) >= before + ALL_BYTES);
    finish(writer);
    reader.send_line("");
    assert_eq!(reader.succeeds(), format!("told\n{FILES}\n"));
}

#[test]
fn a_bad_pattern_and_a_caller_outside_a_task_are_refused() {
    let cluster = start();
    let run = ["run", "--step", "r", "--will-read", "sets/{a", "--", "true"];
    assert!(cluster.weir(&run).fails().contains("sets/{a is no pattern"));
    assert!(cluster.weir(&["will-read", "sets/a"]).fails().contains("only inside `weir run`"));
}

#[test]
fn a_late_reader_that_has_opened_many_files_is_sent_the_rest() {
    let cluster = start_six();
    finish(grow_set(&cluster, "a", "pass"));
    let line = format!(
        "({}); read -r; {}",
        read_set("a", "::4", AS_WRITTEN),
        read_set("a", ":", AS_WRITTEN)
    );
    let mut reader = cluster.task(5, "r", &line);
    reader.wait_for_output("30\n");
    wait_until("files that are not open yet", || received_bytes(&cluster, 5) >= ALL_BYTES);
    reader.send_line("");
    assert_eq!(reader.succeeds(), format!("30\n{FILES}\n"));
}

#[test]
fn a_directory_of_several_times_the_readers_memory_crosses_about_once() {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_weir"), PIPELINE)
        .nodes(6)
        .memory("32MiB")
        .spill("1GiB")
        .start();
    let reader = cluster.task(5, "r", &read_set("a", ":", "bytes([n]) * 1_000_000"));
    finish(grow_set(&cluster, "a", "file.write(bytes([n]) * 900_000)"));
    assert_eq!(reader.succeeds(), format!("{FILES}\n"));
    let bytes = received_bytes(&cluster, 5);
    assert!(bytes < ALL_BYTES * 13, "{bytes}");
}

#[test]
fn a_directory_that_fits_crosses_the_network_once() {
    let cluster = start_six();
    let all_received = || (0..6).map(|node| received_bytes(&cluster, node)).sum::<u64>();
    let crossings = ["a", "b"].map(|set| {
        let (before, here_before) = (all_received(), received_bytes(&cluster, 3));
        let reader = cluster.task(3, "r", &read_set(set, ":", "bytes([n]) * 1_000_000"));
        let mut writer = grow_set(&cluster, set, "file.write(bytes([n]) * 900_000)");
        wait_until("the growing files", || received_bytes(&cluster, 3) >= here_before + ALL_BYTES);
        writer.send_line("");
        writer.succeeds();
        assert_eq!(reader.succeeds(), format!("{FILES}\n"));
        (all_received() - before) as f64 / (ALL_BYTES * 10) as f64
    });
    assert!(crossings.iter().all(|&times| times < 1.5), "{crossings:?}");
}

/// The listing has told the kernel of the old files, and they may be in its page cache.
#[test]
fn files_that_are_replaced_after_they_were_listed_are_read_anew() {
    let cluster = start_six();
    let code = r#"
        names = [f"sets/a/{name}" for name in os.listdir("sets/a") if name.isdigit()]
        print(len(names)); input()"#;
    let mut lister = cluster.task(5, "r", &python(code));
    let writer = grow_set(&cluster, "a", "pass");
    wait_until("the growing files", || received_bytes(&cluster, 5) >= ALL_BYTES);
    finish(writer);
    lister.wait_for_output(&format!("{FILES}\n"));
    cluster.task(0, "w", "for f in sets/a/[0-9]*; do printf new > $f; done").succeeds();
    let sizes = cluster.shell(5, "stat -c %s sets/a/[0-9]* | sort -u");
    assert_eq!(sizes.succeeds(), "3\n");
    let reader = cluster.task(5, "r", &read_set("a", ":", r#"b"new""#));
    assert_eq!(reader.succeeds(), format!("{FILES}\n"));
    finish(lister);
}

#[test]
fn a_task_is_sent_only_the_bytes_that_it_names_and_can_still_read_the_others() {
    let cluster = start_six();
    finish(grow_set(&cluster, "a", "pass"));
    let before = received_bytes(&cluster, 5);
    // It keeps the second copies of the others.
    let lacking = ALL_BYTES.saturating_sub(before);
    let line = format!("cd $WEIR_MOUNT; read -r; {}", read_set("a", ":", AS_WRITTEN));
    let run = ["run", "--step", "r", "--node", "n6", "--will-read", "sets/a", "--will-read-bytes"];
    let mut reader =
        cluster.spawn_weir(&[&run[..], &["50KB..75KB", "--", "bash", "-ec", &line]].concat());
    wait_until("that quarter", || received_bytes(&cluster, 5) >= before + lacking / 4);
    assert!(received_bytes(&cluster, 5) < before + ALL_BYTES * 4 / 10);
    reader.send_line("");
    assert_eq!(reader.succeeds(), format!("{FILES}\n"));
    for bad in ["5", "9..9", "2MB..1MB"] {
        assert!(cluster.weir(&[&run[..], &[bad, "true"]].concat()).fails().contains("START..END"));
    }
}

const MB: u64 = 1000 * KB;

/// Neighbours are taken to share a rack, so what the first node writes reaches the second only as a cache.
fn start_in_racks(memory: &str) -> Cluster {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_weir"), PIPELINE);
    builder.nodes(7).memory(memory).spill("1GiB").start()
}

/// Writes files of these sizes in MB side by side, and holds them open until it gets a line.
fn grow_uneven(cluster: &Cluster, set: &str, sizes: &str) -> Running {
    let code = format!(
        r#"
        os.makedirs("sets/{set}", exist_ok=True)
        files = {{open(f"sets/{set}/{{n:03}}", "wb", 0): (n, mb) for n, mb in enumerate({sizes})}}
        for part in range(20):
            for file, (n, mb) in files.items(): file.write(bytes([n]) * (mb * 50_000))
        print("written"); input()
        for file in files: file.close()
        for name in "ab": open(f"sets/{set}/{{name}}.dat", "w").close()"#
    );
    let mut writer = cluster.task(0, "w", &python(&code));
    writer.wait_for_output("written");
    writer
}

/// A task on the second node that names the first four files of a set, and reads them when sent a line.
fn name_four(cluster: &Cluster, set: &str, sizes: &str) -> Running {
    let read = read_set(set, ":4", &format!("bytes([n]) * ({sizes}[n] * 1_000_000)"));
    let mut run = cluster.weir_command(Some(1));
    run.args(["run", "--step", "r", "--node", "n2"]);
    (0..4).for_each(|n| _ = run.arg(format!("--will-read=sets/{set}/00{n}")));
    run.args(["--", "bash", "-ec", &format!("cd $WEIR_MOUNT; read -r; {read}")]);
    cluster.spawn(run)
}

/// Without what has come twice, as a piece may when its holder is late.
fn new_bytes(cluster: &Cluster, node: usize) -> u64 {
    cluster.status().nodes[node].more["new_bytes"].as_u64().unwrap()
}

#[test]
fn a_large_file_takes_the_room_that_small_ones_leave() {
    // The node gathers in 117 MB.
    let (cluster, sizes) = (start_in_racks("256MiB"), "[1, 90, 1, 1, 20]");
    for (set, is_late) in [("a", false), ("b", true)] {
        let before = new_bytes(&cluster, 1);
        let reader = (!is_late).then(|| name_four(&cluster, set, sizes));
        let mut writer = Some(grow_uneven(&cluster, set, sizes));
        writer.take_if(|_| is_late).into_iter().for_each(finish);
        let mut reader = reader.unwrap_or_else(|| name_four(&cluster, set, sizes));
        wait_until("the four files", || new_bytes(&cluster, 1) >= before + 93 * MB);
        assert!(!cluster.weir(&["status"]).succeeds().contains("does not fit"));
        writer.into_iter().for_each(finish);
        reader.send_line("");
        assert_eq!(reader.succeeds(), "4\n");
        assert!(new_bytes(&cluster, 1) < before + 100 * MB);
    }
}

#[test]
fn status_says_that_named_files_do_not_fit_until_they_have_been_read() {
    // The node gathers in 29 MB.
    let (cluster, sizes) = (start_in_racks("64MiB"), "[1, 60, 1, 1]");
    let mut reader = name_four(&cluster, "a", sizes);
    let writer = grow_uneven(&cluster, "a", sizes);
    let line = "n2: what step r will read does not fit in memory, so files such as 001 will";
    let is_told = || cluster.weir(&["status"]).succeeds().contains(line);
    wait_until("the warning", is_told);
    assert!(new_bytes(&cluster, 1) < 40 * MB);
    finish(writer);
    reader.send_line("");
    assert_eq!(reader.succeeds(), "4\n");
    wait_until("the warning to go", || !is_told());
}

#[test]
fn a_rank_that_names_nothing_is_sent_what_it_opened_in_earlier_scans_and_no_more() {
    let (cluster, sizes) = (start_in_racks("256MiB"), "[3] * 16");
    let rank = |set, chosen| cluster.task(1, "r", &read_set(set, chosen, "bytes([n]) * 3_000_000"));
    let mut seen_bytes = new_bytes(&cluster, 1);
    let mut came_mb = || {
        let before = std::mem::replace(&mut seen_bytes, new_bytes(&cluster, 1));
        (seen_bytes - before) / MB
    };
    finish(grow_uneven(&cluster, "a", sizes));
    assert_eq!((rank("a", "::4").succeeds(), came_mb()), ("4\n".into(), 12));
    // In one scan it takes other files, which costs time and changes no forecast.
    for (set, chosen, mb) in [("b", "::4", 12), ("c", "1::4", 24), ("d", "::4", 12)] {
        let (before, reader) = (new_bytes(&cluster, 1), rank(set, chosen));
        let writer = grow_uneven(&cluster, set, sizes);
        wait_until("its usual files", || new_bytes(&cluster, 1) >= before + 12 * MB);
        finish(writer);
        assert_eq!((reader.succeeds(), came_mb()), ("4\n".into(), mb), "in {set}");
    }
}

#[test]
fn a_rank_that_waits_already_learns_from_the_scan_that_is_read_meanwhile() {
    let (cluster, sizes) = (start_in_racks("256MiB"), "[3] * 16");
    let rank = |node, set| cluster.task(node, "r", &read_set(set, "::4", "bytes([n]) * 3_000_000"));
    finish(grow_uneven(&cluster, "a", sizes));
    // Another node guesses first that it is to read all of the next scan.
    let (before, other) = (new_bytes(&cluster, 4), rank(4, "b"));
    let writer = grow_uneven(&cluster, "b", sizes);
    wait_until("the other's guess", || new_bytes(&cluster, 4) >= before + 48 * MB);
    let waiting = rank(1, "b");
    cluster.wait_status("its listing", |status| status.nodes[1].more["waiting_readers"] == 1);
    assert_eq!(rank(1, "a").succeeds(), "4\n");
    wait_until("both scans' files", || new_bytes(&cluster, 1) >= 24 * MB);
    finish(writer);
    [waiting, other].into_iter().for_each(|rank| assert_eq!(rank.succeeds(), "4\n"));
    assert_eq!(new_bytes(&cluster, 1) / MB, 24);
}

#[test]
fn a_rank_that_opens_its_files_by_name_is_sent_the_others_while_it_waits_for_the_first() {
    let rule = "[[files]]\npath = 'sets/*/0*'\nwriter = 'w'\nreaders = ['r']\ncommit = 'close'";
    let pipeline = format!("{}\n{rule}", PIPELINE.replace("files = 2,", "files = 10,"));
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_weir"), &pipeline).nodes(7).start();
    let rank = |set| cluster.task(1, "r", &format!("cat sets/{set}/00{{0,2,4}} | wc -c"));
    for set in ["a", "b", "c"] {
        let (before, writer) = (new_bytes(&cluster, 1), grow_uneven(&cluster, set, "[2] * 8"));
        let reader = rank(set);
        if set == "c" {
            wait_until("the other two", || new_bytes(&cluster, 1) >= before + 4 * MB);
        }
        finish(writer);
        assert_eq!(reader.succeeds(), "6000000\n");
        assert_eq!((new_bytes(&cluster, 1) - before) / MB, 6);
    }
}

#[test]
fn of_many_ranks_that_open_many_files_only_one_is_sent_more() {
    let cluster = start_six();
    finish(grow_set(&cluster, "a", "pass"));
    let all_received = || (1..6).map(|node| received_bytes(&cluster, node)).sum::<u64>();
    let before = all_received();
    let line = |node| format!("({}); read -r", read_set("a", &format!("{node}::6"), AS_WRITTEN));
    let mut ranks = Vec::from_iter((1..6).map(|node| cluster.task(node, "r", &line(node))));
    ranks.iter_mut().for_each(|rank| _ = rank.wait_for_output("20\n"));
    wait_until("one to be sent more", || all_received() > before + ALL_BYTES);
    ranks.into_iter().for_each(finish);
    assert!(all_received() < before + ALL_BYTES * 2);
}
