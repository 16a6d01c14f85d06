//! Large mappings of `read_only` inputs come from a sealed copy, and give what a plain file's give.

use weir_testkit::{Cluster, Running, Signal, wait_until};

use crate::builder;

/// Starts a call to a function of `mappings.py` as a task.
fn python(cluster: &Cluster, node: usize, step: &str, call: &str) -> Running {
    let mut command = cluster.task_command(node, step);
    let program = format!("{}\n{call}", include_str!("mappings.py"));
    command.args(["python3", "-uc", &program]).current_dir(cluster.mount(node));
    cluster.spawn(command)
}

fn write(cluster: &Cluster, path: &str, bytes: u64) {
    python(cluster, 0, "w", &format!("write('{path}', {bytes})")).succeeds();
}

/// How many a server holds.
pub fn copies(cluster: &Cluster, node: usize) -> usize {
    let descriptors = std::fs::read_dir(format!("/proc/{}/fd", cluster.pid(node))).unwrap();
    let targets = descriptors.flatten().filter_map(|it| std::fs::read_link(it.path()).ok());
    targets.filter(|it| it.to_string_lossy().contains("memfd:weir-file")).count()
}

#[test]
fn seeded_mappings_with_threads_forks_and_signals_match_a_plain_file() {
    let cluster = builder().memory("512MiB").start();
    let plain = cluster.scratch().join("plain");
    for (seed, bytes) in [9_000_001, 16 << 20, 21_000_000].into_iter().enumerate() {
        let (path, plain) = (format!("{seed}.fixed"), plain.to_str().unwrap());
        [&path, plain].into_iter().for_each(|path| write(&cluster, path, bytes));
        let run = |path| python(&cluster, seed, "r", &format!("use('{path}', {seed})")).succeeds();
        assert_eq!(run(&*path), run(plain).replace("sealed False", "sealed True"), "seed {seed}");
    }
}

#[test]
fn other_files_tasks_and_small_parts_stay_on_the_mount() {
    let cluster = builder().memory("512MiB").start();
    let paths = ["a.fixed", "a.whole", "a.fixed-once"];
    paths.into_iter().for_each(|path| write(&cluster, path, 10 << 20));
    let ask = |step, path, mib| {
        python(&cluster, 0, step, &format!("print(is_sealed(mapped('{path}', {mib} * MIB)))"))
    };
    assert_eq!(ask("r", "a.fixed", 5).succeeds(), "True\n");
    assert_eq!(ask("r", "a.fixed", 4).succeeds(), "False\n");
    for (step, path) in [("w", paths[0]), ("other", paths[0]), ("r", paths[1]), ("r", paths[2])] {
        assert_eq!(ask(step, path, 10).succeeds(), "False\n", "{step} {path}");
    }
    assert_eq!(cluster.shell(1, "cat a.fixed-once | wc -c").succeeds(), "10485760\n");
}

#[test]
fn a_reader_cannot_change_such_a_file_nor_one_that_it_has_mapped_and_renamed() {
    let cluster = builder().memory("512MiB").start();
    write(&cluster, "a.fixed", 10 << 20);
    let said = python(&cluster, 1, "r", "try_changes('a.fixed')").succeeds();
    let refused = "EACCES EACCES EACCES EACCES";
    assert_eq!(said, format!("{refused}\nTrue\n{refused}\n{refused}\nTrue\nnone none none none\n"));
}

#[test]
fn a_mapped_file_cannot_be_changed_through_a_descriptor_from_another_task() {
    let cluster = crate::builder_with("handles_errors = true").memory("512MiB").start();
    write(&cluster, "a.fixed", 10 << 20);
    let mut reader = python(&cluster, 1, "r", "change_through_a_sent_descriptor('a.fixed')");
    reader.wait_for_output("True");
    let _sender = python(&cluster, 1, "w", "send_writable('a.fixed')");
    assert_eq!(reader.wait().stdout, "True\nEACCES EACCES EACCES True\nTrue\n");
}

#[test]
fn a_mapped_file_cannot_be_changed_by_a_name_that_another_node_has_given_it() {
    let cluster = builder().memory("512MiB").start();
    for (n, (change, refusals)) in [
        ("ln $old $new; rm $old", "EACCES EACCES"),
        ("ln $old $new; rm $old; touch $new", "EACCES EACCES"),
        ("mkdir d; mv $old d/x; mv d/x $new", "EACCES EACCES"),
        ("cp -p $old $new", "none none"),
    ]
    .into_iter()
    .enumerate()
    {
        write(&cluster, &format!("{n}.fixed"), (10 << 20) + n as u64);
        let call = format!("change_by_another_name('{n}.fixed', '{n}.new')");
        let mut reader = python(&cluster, 1, "r", &call);
        reader.wait_for_output("True");
        cluster.shell(2, &format!("old={n}.fixed new={n}.new; {change}")).succeeds();
        cluster.wait_state(1, &format!("{n}.new"), "committed");
        reader.send_line("");
        assert_eq!(reader.wait().stdout, format!("True\n{refusals}\n"), "{change}");
    }
}

#[test]
fn a_file_that_a_tasks_shell_has_opened_for_writing_stays_on_the_mount() {
    let cluster = builder().memory("512MiB").start();
    write(&cluster, "a.fixed", 10 << 20);
    let program = format!("{}\nprint(is_sealed(mapped('a.fixed')))", include_str!("mappings.py"));
    std::fs::write(cluster.scratch().join("map.py"), program).unwrap();
    let run = format!("$WEIR run --step r --node {} -- python3 $SCRATCH/map.py", cluster.name(1));
    assert_eq!(cluster.shell(1, &format!("{run} 3<> a.fixed")).succeeds(), "False\n");
}

#[test]
fn a_mapping_keeps_its_bytes_through_a_rewrite_and_a_removal() {
    let cluster = builder().memory("512MiB").start();
    write(&cluster, "a.fixed", 10 << 20);
    let mut old = python(&cluster, 1, "r", "hold('a.fixed')");
    old.wait_for_output("True");
    cluster.task(1, "w", "head -c 10M /dev/zero | dd of=a.fixed conv=notrunc bs=1M").succeeds();
    let new = "pages = mapped('a.fixed'); print(is_sealed(pages), pages[:] == bytes(10 * MIB))";
    assert_eq!(python(&cluster, 1, "r", new).succeeds(), "True True\n");
    cluster.shell(0, "rm a.fixed").succeeds();
    old.send_line("");
    assert_eq!(old.succeeds(), "True\nright\n");
}

#[test]
fn copies_are_shared_take_an_eighth_of_memory_and_go_with_their_last_mapping() {
    let cluster = builder().memory("256MiB").start();
    ["a.fixed", "b.fixed"].into_iter().for_each(|path| write(&cluster, path, 20 << 20));
    let hold = |path, is_sealed| {
        let mut reader = python(&cluster, 0, "r", &format!("hold('{path}')"));
        assert_eq!(reader.wait_for_output("\n"), format!("{is_sealed}\n"));
        reader
    };
    let [killed, mut last] = [hold("a.fixed", "True"), hold("a.fixed", "True")];
    let mut beyond = hold("b.fixed", "False");
    killed.signal_group(Signal::KILL);
    killed.fails();
    // An unmapped copy would have gone by then.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    assert_eq!(copies(&cluster, 0), 1);
    [&mut last, &mut beyond].into_iter().for_each(|reader| reader.send_line(""));
    assert!(last.succeeds().ends_with("right\n") && beyond.succeeds().ends_with("right\n"));
    wait_until("the copy has gone", || copies(&cluster, 0) == 0);
    drop(hold("b.fixed", "True"));
}

#[test]
fn a_step_that_maps_more_than_that_in_turn_has_a_copy_of_each() {
    let cluster = builder().memory("256MiB").start();
    python(&cluster, 0, "w", "for n in range(6): write(f'{n}.fixed', 9 * MIB + n)").succeeds();
    let program = "for n in [*range(6), 0, 3, 1]:
    with mapped(f'{n}.fixed') as pages: assert is_sealed(pages) and pages[:] == content(9 * MIB + n), n";
    python(&cluster, 0, "r", program).succeeds();
}

#[test]
fn many_files_are_mapped_at_once_and_keep_their_bytes_when_their_server_dies() {
    let cluster = builder().memory("1GiB").start();
    python(&cluster, 0, "w", "for n in range(12): write(f'{n}.fixed', 9 * MIB + n)").succeeds();
    let program =
        "all_pages = list(ThreadPoolExecutor(12).map(mapped, [f'{n}.fixed' for n in range(12)]))
print('mapped'); input()
print('right' if all(pages[:] == content(len(pages)) for pages in all_pages) else 'wrong')";
    let mut reader = python(&cluster, 0, "r", program);
    reader.wait_for_output("mapped");
    assert_eq!(copies(&cluster, 0), 12);
    cluster.kill(0);
    reader.send_line("");
    // The task fails with its server, so the program's own word must do.
    reader.wait_for_output("right");
    reader.fails();
}
