//! `weir run --join`: ranks on any nodes are one task.

use super::*;

/// `rank N LINE` runs a bash line as a rank on node N, in that node's mount.
const RANK: &str = r#"
    note() { echo "${*:2}" >> "$SCRATCH/$1"; }
    await() { until [ -s "$SCRATCH/$1" ]; do sleep 0.02; done; }
    export -f note await
    rank() { (cd /; exec $WEIR run --join --node n$(($1 + 1)) -- bash -eo pipefail -c "cd \$WEIR_MOUNT; $2"); }
"#;

const PLANES: &str =
    "[[files]]\npath = '*.plane'\nwriter = 'image'\nreaders = ['find']\ncommit = 'close'";

fn head(cluster: &Cluster, line: &str) -> Running {
    cluster.task(0, "image", &format!("{RANK}{line}"))
}

fn imager(cluster: &Cluster, line: &str) -> Running {
    worker(cluster, 0, ("image", "cal/*"), 1, &format!("{RANK}export try; {line}"))
}

/// Fires `cal/1`, and ends the step that writes it.
fn calibrate(cluster: &Cluster) {
    cluster
        .task(0, "cal", "mkdir -p cal/1 img; echo a > cal/1/a.vis; echo b > cal/1/b.vis")
        .succeeds();
    finish(cluster, "cal");
}

fn states(cluster: &Cluster, paths: &str) -> Vec<String> {
    let state = |path| {
        cluster
            .task(0, "check", &format!("getfattr --only-values -n user.weir.state {path}"))
            .succeeds()
    };
    paths.split(' ').map(state).collect()
}

#[test]
fn their_outputs_commit_only_with_the_tasks_success() {
    let cluster = Cluster::start(WEIR, PLANES);
    let task = head(
        &cluster,
        "for n in 0 1 2; do rank $n \"echo $n > $n.plane\"; done; note ranked; await go",
    );
    await_notes(&cluster, "ranked", 1);
    assert_eq!(states(&cluster, "0.plane 1.plane 2.plane"), ["growing"; 3]);
    release(&cluster, "go");
    task.succeeds();
    assert_eq!(states(&cluster, "0.plane 1.plane 2.plane"), ["committed"; 3]);
    assert_eq!(read(&cluster, 1, "*.plane"), "0\n1\n2\n");
    let steps = cluster.status().more["steps"].clone();
    assert!(
        steps.as_array().unwrap().iter().any(|it| it["name"] == "image" && it["succeeded"] == 1),
        "{steps}"
    );
}

#[test]
fn one_that_fails_fails_all_though_the_command_ignores_it() {
    let cluster = Cluster::start(WEIR, PLANES);
    let line =
        "rank 1 'echo 1 > 1.plane'; echo own > own; rank 2 'echo 2 > 2.plane; exit 3' || true";
    head(&cluster, line).fails_with("had a rank on n3 that exited with status 3");
    assert_eq!(states(&cluster, "1.plane 2.plane own"), ["failed"; 3]);
}

#[test]
fn the_tasks_own_file_stays_whole_if_its_close_has_committed_it() {
    let cluster = Cluster::start(WEIR, PLANES);
    let task = head(&cluster, "echo own > 0.plane; await go; rank 1 'echo 1 > 1.plane; exit 3'");
    cluster.wait_state(2, "0.plane", "committed");
    release(&cluster, "go");
    task.fails();
    cluster.wait_state(2, "1.plane", "failed");
    assert_eq!(read(&cluster, 2, "0.plane"), "own\n");
}

#[test]
fn a_task_that_fails_publishes_none_of_them() {
    let cluster = Cluster::start(WEIR, PLANES);
    head(&cluster, "rank 1 'echo 1 > 1.plane'; exit 1").fails();
    assert_eq!(states(&cluster, "1.plane"), ["failed"]);
}

/// A rank that is no descendant of its task, as under a launcher.
fn launched(cluster: &Cluster, line: &str) -> Running {
    cluster.shell(0, &format!("{RANK}export WEIR_TASK=$(cat $SCRATCH/name); {line}"))
}

#[test]
fn one_that_still_runs_fails_the_task_and_one_that_comes_later_is_refused() {
    let cluster = Cluster::start(WEIR, PLANES);
    let task =
        head(&cluster, "[ $WEIR_TASK = $OMPI_WEIR_TASK ]; note name $WEIR_TASK; await began");
    await_notes(&cluster, "name", 1);
    let late = launched(&cluster, "rank 1 'echo 1 > 1.plane; note began; await never'");
    task.fails_with("was still running at its task's end");
    late.fails();
    assert_eq!(states(&cluster, "1.plane"), ["failed"]);
    launched(&cluster, "rank 2 'echo 2 > 2.plane'").fails_with("has ended");
    let nameless = cluster.spawn_weir(&["run", "--join", "true"]);
    nameless.fails_with("needs the WEIR_TASK");
}

#[test]
fn they_and_their_task_read_each_others_files_as_they_are_rewritten() {
    let cluster = Cluster::start(WEIR, PLANES);
    let line = r#"
        seq 300000 > $SCRATCH/long; cp $SCRATCH/long model
        rank 1 'cmp model $SCRATCH/long; cp model 1.plane; printf x > sparse; truncate -s 3M sparse'
        rank 0 'cmp 1.plane model; [ $(stat -c %s sparse) = 3145728 ]; [ $(tr -d "\0" < sparse) = x ]'
        rank 2 'tar cf - 1.plane | tar xOf - | cmp - model; [ $(wc -c < sparse) = 3145728 ]'
        for turn in {9..1}; do
            rank 1 "seq $turn > 1.plane; echo $turn > new$turn"
            rank 2 "seq $turn | cmp - 1.plane; cp new$turn 2.plane"
            [ $(cat 2.plane) = $turn ]
        done
        python3 -c 'import mmap; f = open("2.plane"); assert mmap.mmap(f.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)[:] == b"1\n"'
        cat 1.plane 2.plane > sum; rm new* sparse
    "#;
    head(&cluster, line).succeeds();
    assert_eq!(read(&cluster, 2, "sum 2.plane; ls"), "1\n1\n1\n1.plane\n2.plane\nmodel\nsum\n");
}

#[test]
fn running_ranks_find_at_once_what_another_has_closed() {
    let cluster = Cluster::start(WEIR, PLANES);
    let line = r#"
        mkfifo $SCRATCH/{there,back}
        rank 1 'exec 3> $SCRATCH/there 4< $SCRATCH/back; for n in {1..100}; do echo $n > f$n; echo >&3; read <&4; done' &
        rank 2 'exec 3< $SCRATCH/there 4> $SCRATCH/back; for n in {1..100}; do read <&3; read got < f$n; [ $got = $n ]; echo >&4; done'
        wait $!
    "#;
    head(&cluster, line).succeeds();
}

#[test]
fn a_file_fails_if_another_is_refused_a_write_to_it() {
    let cluster = start(&format!("steps.image.handles_errors = true\n{PLANES}"));
    for write in ["echo 2 >> a.plane", "echo 2 1<> a.plane"] {
        let line =
            format!("rm -f a.plane; rank 1 'echo 1 > a.plane'; rank 2 '{write} || true' || true");
        head(&cluster, &line).fails_with("had a rank on n3");
        assert_eq!(states(&cluster, "a.plane"), ["failed"]);
    }
}

#[test]
fn a_repeat_fences_the_ranks_of_its_earlier_run_on_a_paused_node() {
    let cluster = Cluster::builder(WEIR, PLANES).nodes(5).arg("--timeout=10m").start();
    let run = |line: &str| {
        let line = format!("cd $WEIR_MOUNT; {RANK}{line}");
        cluster.spawn_weir(&["run", "--step=image", "--task=t", "--node=n1", "bash", "-ec", &line])
    };
    let groups = cluster.status().more["catalog"]["groups"].clone();
    let leads =
        |node| groups.as_array().unwrap().iter().any(|it| it["nodes"][0] == cluster.name(node));
    let victim = (1..5).find(|&node| !leads(node)).unwrap_or(4);
    let first =
        run(&format!("rank {victim} 'echo old > a.plane; note held; await go; rm a.plane'"));
    await_notes(&cluster, "held", 1);
    cluster.pause(victim);
    run("rank 0 'echo new > a.plane'").succeeds();
    release(&cluster, "go");
    cluster.resume(victim);
    first.fails();
    assert_eq!(read(&cluster, 1, "a.plane"), "new\n");
}

#[test]
fn what_any_has_read_is_freed_with_the_tasks_success() {
    for keep in ["'until-read'", "{ until = 'img/{1}' }"] {
        let rules = RULES.replace(
            "readers = [\"image\"]\ncommit = \"close\"",
            &format!("readers = ['image']\nkeep = {keep}"),
        );
        let cluster =
            Cluster::start(WEIR, &format!("{rules}\n[[files]]\npath = 'img/*'\nwriter = 'image'"));
        calibrate(&cluster);
        let line = r#"
            both=$(rank 1 'cat cal/1/a.vis'; rank 2 'cat cal/1/b.vis')
            rank 1 "echo '$both' > img/1"; [ $try = 2 ]
        "#;
        exits(imager(&cluster, line), 0);
        assert_eq!(read(&cluster, 2, "img/1"), "a\nb\n");
        let is_freed = |path| weir_testkit::operator::is_freed(&cluster, path);
        wait_until("the freeing", || is_freed("cal/1/a.vis") && is_freed("cal/1/b.vis"));
    }
}

#[test]
fn an_incomplete_input_of_one_marks_the_outputs_of_all() {
    let cluster = Cluster::start(WEIR, &format!("{RULES}at_least = 1\ndeadline = '1ms'"));
    cluster.task(0, "cal", "mkdir -p cal/1; echo a > cal/1/a.vis").succeeds();
    finish(&cluster, "cal");
    head(&cluster, "rank 2 'echo > early'; rank 1 'cat cal/1/*'; echo > own").succeeds();
    let marks = cluster.task(0, "check", "getfattr -n user.weir.incomplete early own").succeeds();
    assert_eq!(marks.matches("cal/1").count(), 2, "{marks}");
}

#[test]
fn their_waits_do_not_count_towards_the_tasks_time_limit() {
    let cluster = start("");
    cluster.task(0, "prepare", "mkdir -p cal/1").succeeds();
    let task = head(&cluster, "rank 1 'ls cal/1'");
    await_waiter(&cluster, "cal/1");
    let idle = head(&cluster, "rank 2 'note idle; await never'");
    await_notes(&cluster, "idle", 1);
    std::fs::write(cluster.root().join("new.toml"), format!("steps.image.time_limit = 5\n{RULES}"))
        .unwrap();
    cluster.weir(&["apply", "new.toml"]).succeeds();
    idle.fails_with("time_limit");
    calibrate(&cluster);
    assert_eq!(task.succeeds(), "a.vis\nb.vis\n");
}

/// Strikes a node as soon as one output has committed, which is mostly before the last has.
fn is_struck_among_their_commits(victim: usize) {
    let cluster = Cluster::builder(WEIR, RULES).nodes(4).start();
    calibrate(&cluster);
    cluster.task(0, "prepare", "mkdir -p out/{0..7}").succeeds();
    let line = r#"
        for node in 1 3; do rank $node "for n in {1..300}; do echo $try > out/\$((n % 8))/$node-\$n; done"; done
        note written
    "#;
    let _first = imager(&cluster, line);
    await_notes(&cluster, "written", 1);
    cluster.shell(2, "read -r < out/1/1-1").succeeds();
    cluster.kill(victim);
    exits(worker(&cluster, 2, ("image", "cal/*"), 1, "false"), 0);
    assert_eq!(read(&cluster, 2, "out/*/*"), "1\n".repeat(600));
}

#[test]
fn a_ranks_node_that_dies_among_their_commits_leaves_all_of_them() {
    is_struck_among_their_commits(3);
}

#[test]
fn so_does_the_tasks_own_node() {
    is_struck_among_their_commits(0);
}

/// The same for a task that is no attempt, as soon as one of its own outputs has committed.
fn is_struck_among_its_own_commits(victim: usize) {
    let cluster = Cluster::builder(WEIR, RULES).nodes(4).start();
    cluster.task(0, "prepare", "mkdir -p out/{0..7}").succeeds();
    let line = "rank 3 'echo 1 > out/0/rank'; for n in {1..1200}; do echo 1 > out/$((n % 8))/$n; done; note written";
    let _task = head(&cluster, line);
    await_notes(&cluster, "written", 1);
    cluster.task(2, "check", "read -r < out/1/1").succeeds();
    cluster.kill(victim);
    assert_eq!(read(&cluster, 2, "out/*/*"), "1\n".repeat(1201));
    cluster.wait_status("its success to stand", |status| {
        let mut steps = status.more["steps"].as_array().into_iter().flatten();
        steps.any(|it| it["name"] == "image" && it["succeeded"] == 1)
    });
}

#[test]
fn a_plain_tasks_own_outputs_do_not_commit_without_a_lost_ranks() {
    is_struck_among_its_own_commits(3);
}

#[test]
fn nor_in_part_if_its_own_node_is_lost() {
    is_struck_among_its_own_commits(0);
}

#[test]
fn a_plain_tasks_own_output_frees_what_its_ranks_have_opened() {
    let rules = r#"files = [
        { path = "in/*", writer = "cal", readers = ["image"], keep = { until = "img/{1}" } },
        { path = "img/*", writer = "image" },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "cal", "mkdir in img; echo a > in/1").succeeds();
    head(&cluster, "rank 1 'cat in/1' | cat > img/1").succeeds();
    wait_until("the freeing", || weir_testkit::operator::is_freed(&cluster, "in/1"));
}

#[test]
fn a_worker_runs_mpirun_again_without_a_node_that_is_killed() {
    let cluster =
        Cluster::builder(WEIR, &format!("steps.image.retry = 'clean'\n{RULES}")).nodes(4).start();
    calibrate(&cluster);
    let line = r#"
        export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 NODES=$($WEIR hosts --nodes)
        export PLANE='cd $WEIR_MOUNT; cat cal/1/* > img/$OMPI_COMM_WORLD_RANK; echo $try >> img/$OMPI_COMM_WORLD_RANK
            echo >> $SCRATCH/planes; [ $try != 1 ] || sleep 600'
        cd /; mpirun --oversubscribe --bind-to none -n $(tr , '\n' <<< $NODES | wc -l) sh -c \
            'exec $WEIR run --join --node $(echo $NODES | cut -d, -f$((OMPI_COMM_WORLD_RANK + 1))) -- sh -ec "$PLANE"'
    "#;
    let worker = imager(&cluster, line);
    await_notes(&cluster, "planes", 4);
    cluster.kill(2);
    let said = exits(worker, 0);
    assert!(said.contains("had a rank on n3, and that node was lost"), "{said}");
    assert_eq!(read(&cluster, 1, "img/*"), "a\nb\n2\n".repeat(3));
}

#[test]
fn a_task_with_a_file_that_waits_for_another_fails_and_publishes_nothing() {
    let rules = "files = [
        { path = 'late', writer = 'image', commit.after = 'flag' },
        { path = 'twice', writer = 'image', commit.closes = 2 },
        { path = 'flag', writer = 'flagger' },
    ]";
    let cluster = Cluster::start(WEIR, rules);
    let other =
        cluster.task(0, "other", &format!("{RANK}echo other >> log; note logged; await go"));
    await_notes(&cluster, "logged", 1);
    for (file, why) in
        [("late", "says `after`"), ("twice", "says `closes`"), ("log", "task writes too")]
    {
        let line = format!("rank 1 'echo 1 > {file}.plane'; echo 1 > {file}.own; echo 1 >> {file}");
        head(&cluster, &line)
            .fails_with(&format!("{why}, so it cannot commit together with its ranks' files"));
        assert_eq!(states(&cluster, &format!("{file}.plane {file}.own")), ["failed"; 2]);
    }
    release(&cluster, "go");
    other.wait();
}

#[test]
fn one_that_prints_into_its_tasks_file_frees_its_input_with_that() {
    let rules = "files = [
        { path = 'in', writer = 'cal', readers = ['image'], keep = 'until-read' },
        { path = 'out', writer = 'image' },
    ]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "cal", "echo sky > in").succeeds();
    head(&cluster, "rank 0 'cat in' > out; exit 1").fails();
    assert!(!weir_testkit::operator::is_freed(&cluster, "in"));
    head(&cluster, "rank 0 'cat in' > out").succeeds();
    wait_until("the freeing", || weir_testkit::operator::is_freed(&cluster, "in"));
    assert_eq!(read(&cluster, 1, "out"), "sky\n");
}
