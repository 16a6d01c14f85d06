//! The ordinary calls, against the same commands on a local disk.

use crate::*;

const SCRIPT: &str = r#"
mkdir -p a/b/c empty; ls empty; touch a/t; echo one > a/f; echo two >> a/f; cat a/f
truncate -s 5 a/f; cat a/f; truncate -s 9 a/f; od -c a/f
python3 -c 'import os; os.truncate("a/f", 2)'; cat a/f
chmod 640 a/f; touch -d '2001-02-03 04:05:06.5' a/f; cp -p a/f a/g; stat -c '%a %s %y' a/f a/g
ln -s b/../f a/link; readlink a/link; cat a/link
mv a/g a/b/g; mv a/b a/d; echo new > a/h; mv a/h a/d/g; cat a/d/g
! rmdir a/d; ! mkdir a/d; ! cat a/none; ! rm a/d; ! touch $(printf '%0256d' 0); rmdir a/d/c
for name in 'with space' $'new\nline' $'\xff\xfe'; do echo "$name" > "a/$name"; done
printf '#!/bin/sh\necho ran\n' > a/run; chmod +x a/run; a/run; cp /bin/echo a/echo; a/echo ran
exec 3<> a/scratch; rm a/scratch; echo kept >&3; cat /dev/fd/3; stat -Lc '%h %s' /dev/fd/3
fallocate -l 70000 a/reserved; dd if=/dev/zero of=a/sparse bs=1 seek=99999 count=1 status=none
test $(stat -c %i a/f) = $(echo more >> a/f; stat -c %i a/f); sed -i s/more/less/ a/f
mkdir tree; tar c a | tar x -C tree; rsync -a tree/ synced/; diff -r --no-dereference a synced/a; rm -r tree
(cd a/d; pwd -P | tail -c 4); df . > /dev/null
"#;

const SURVEY: &str = "find . -mindepth 1 -printf '%P %y %m %l\\n' | sort | od -c
    find . -type f -print0 | sort -z | xargs -0 cksum | od -c";

#[test]
fn they_act_as_on_a_local_disk() {
    let cluster = start();
    let on_disk = |line| cluster.shell(0, &format!("cd $SCRATCH; exec 2>&1; {line}")).succeeds();
    let expected = on_disk(SCRIPT);
    let script = format!("exec 2>&1; {SCRIPT}");
    assert_eq!(cluster.task(0, "w", &script).succeeds(), expected);
    assert_eq!(cluster.shell(1, SURVEY).succeeds(), on_disk(SURVEY));
    cluster.shell(1, "rm -r *").succeeds();
    assert_eq!(cluster.shell(2, &script).succeeds(), expected);
}

#[test]
fn a_call_straight_after_close_sees_the_whole_file() {
    let cluster = start();
    let line = "for i in $(seq 200); do
        echo $i > f; test $(stat -c %s f) = $((${#i} + 1)); test $(< f) = $i
        echo $i > s.stream; echo x >> s.stream; mv s.stream t; test $(wc -l < t) = 2; rm t; done";
    cluster.shell(0, line).succeeds();
    cluster.task(1, "w", line).succeeds();
}

#[test]
fn a_new_process_sees_what_finished_tasks_did_elsewhere() {
    let cluster = start();
    for round in 0..30 {
        let line = format!("rm -rf d; mkdir d; echo {round} > d/{round}");
        cluster.task(round % 3, "w", &line).succeeds();
        assert_eq!(cluster.shell((round + 1) % 3, "cat d/*").succeeds(), format!("{round}\n"));
    }
}

#[test]
fn a_name_that_is_replaced_over_and_over_always_reads_whole() {
    let cluster = start();
    cluster.shell(0, "echo 0 0 > f").succeeds();
    let code = r#"
        while not os.path.exists("done"):
            first, second = open("f").read().split(); assert first == second"#;
    let readers = [0, 0, 1].map(|node| cluster.shell(node, &python(code)));
    let code = r#"
        for i in range(300):
            with open("t", "w") as f: f.write(f"{i} {i}")
            os.rename("t", "f")
        open("done", "w")"#;
    cluster.shell(0, &python(code)).succeeds();
    for reader in readers {
        reader.succeeds();
    }
}

#[test]
fn an_unlinked_file_gives_its_room_back() {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_weir"), PIPELINE);
    let cluster = builder.memory("32MiB").spill("0").start();
    let line = "for i in $(seq 20); do exec 3> f; head -c 6M /dev/zero >&3; exec 3>&-; cat f > /dev/null; rm f
        exec 3> f.exit; rm f.exit; head -c 6M /dev/zero >&3; exec 3>&-; done";
    cluster.task(0, "w", line).succeeds();
}

#[test]
fn appending_to_a_sparse_file_does_not_fill_its_holes() {
    let rules = "[[files]]\npath = '*.stream'\nreaders = ['r']\nstream = true\ncommit = 'close'\n\
                 [[files]]\npath = '*.sized'\ncommit = { bytes = 1048580 }";
    let cluster =
        Cluster::builder(env!("CARGO_BIN_EXE_weir"), rules).memory("32MiB").spill("0").start();
    let make = "printf head > a; truncate -s 300M a; printf middle >> a; truncate -s 400M a";
    cluster.shell(0, &format!("{make}; cd $SCRATCH; {make}; printf tail >> a")).succeeds();
    cluster.shell(1, "printf tail >> a").succeeds();
    cluster.shell(2, "cmp a $SCRATCH/a").succeeds();

    // Zeros that were written still count as that, under a rule that takes no holes.
    for name in ["b.stream", "b.sized"] {
        let line = format!(
            "head -c 1M /dev/zero > b; exec 3>> b; printf ta >&3; mv b {name}; printf il >&3"
        );
        cluster.task(0, "w", &line).succeeds();
        let check = format!("{{ head -c 1M /dev/zero; printf tail; }} | cmp - {name}");
        cluster.task(1, "r", &check).succeeds();
    }
}
