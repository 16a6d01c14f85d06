//! What takes a second user, or a mount of the test's own.

use weir_testkit::wait_until;

use crate::*;

/// Like [`bash`], where `other` runs a command as another user, who can reach `./weir`.
fn with_other(sandbox: &Sandbox, line: &str) -> Finished {
    let start = r#"other() { setpriv --reuid 54321 --regid 54321 --clear-groups "$@"; }
        umask 022; chmod 1777 .; [[ -e weir ]] || cp "$WEIR" weir"#;
    bash(sandbox, &format!("{start}\n{line}"))
}

#[test]
fn another_users_cluster_folder_is_refused() {
    let sandbox = sandbox();
    let line = r#"other ./weir init --host 127.0.0.1:1,127.0.0.1:2,127.0.0.1:3; other chmod -R a+rX .weir
        printf 'program = "weir"\n[hosts]\n[by]\nssh = ["sh", "-c", "touch ran"]\n' | other tee .weir/launch.toml"#;
    with_other(&sandbox, line).succeeds();
    // The last time, only the files are the other user's.
    for line in ["up", "weir down", "weir run --step s -- true", "chown 0 .weir; up"] {
        assert_says(&bash(&sandbox, line).fails(), &["belongs to another user"]);
    }
    assert!(!sandbox.root().join("ran").exists());
}

#[test]
fn a_cluster_works_on_a_groups_disk() {
    let line = "install -d -o 54321 -g 54321 -m 2775 group; cd group; umask 002
        up; weir run --step s -- sh -c 'echo kept >$WEIR_MOUNT/a'; weir down >&2; up; cat .weir/mnt/n2/a";
    assert_eq!(bash(&sandbox(), line).succeeds(), "kept\n");
}

#[test]
fn commands_refuse_a_scratch_folder_that_another_user_made() {
    let sandbox = sandbox();
    let line = r#"up --data-dir .; name=$(echo weir-*); chown 54321 $name
        ! weir run --step s -- true || exit; chown 0 $name; weir down; rm -r $name
        mkdir -p survey/catalog; echo >survey/catalog/sources
        other mkdir $name; other ln -s "$PWD/survey" $name/n2; weir down --discard"#;
    assert_says(&with_other(&sandbox, line).fails(), &["belongs to another user"]);
    assert!(sandbox.root().join("survey/catalog/sources").exists());
}

#[test]
fn a_mount_is_not_made_on_another_users_folder() {
    let line = "mkdir -m 1777 mounts; other mkdir mounts/n1; up --mount-dir mounts";
    let sandbox = sandbox();
    assert_says(&with_other(&sandbox, line).fails(), &["belongs to another user"]);
    // The first refusal has left the folder as it was.
    assert_says(&bash(&sandbox, "up").fails(), &["belongs to another user"]);
    assert!(sandbox.root().join("mounts/n1").is_dir());
}

#[test]
fn another_users_link_leads_no_command_to_a_cluster() {
    let sandbox = sandbox();
    let line = r#"up --cluster night; echo kept >night/mnt/n1/a; mkdir -m 777 shared; cd shared
        other ln -s ../night .weir; weir down --discard"#;
    assert_says(&with_other(&sandbox, line).fails(), &["belongs to another user"]);
    let line = "ln -s night .weir; weir status >&2; cat night/mnt/n2/a";
    assert_eq!(bash(&sandbox, line).succeeds(), "kept\n");
}

#[test]
fn no_other_user_can_make_the_librarys_path() {
    let line = r#"up --data-dir .; library=$(weir run --step s -- printenv LD_PRELOAD)
        weir down --discard; rm -rf weir-*
        other mkdir -p "${library%/*}" && other touch "$library" || echo refused"#;
    assert_says(&with_other(&sandbox(), line).succeeds(), &["refused"]);
}

#[test]
fn no_library_is_preloaded_from_where_another_host_may_have_another_users() {
    let line = "export HOME=$PWD/none; unset XDG_CACHE_HOME LD_PRELOAD; up; weir run --step s -- sh -c 'echo $LD_PRELOAD'";
    assert_eq!(with_other(&sandbox(), line).succeeds(), "\n");
}

/// So a disk that hangs by then does not hold it up.
#[test]
fn a_nodes_first_task_writes_nothing_to_its_data_dir() {
    // The library is kept only where no other user can write above it.
    let place = tempfile::tempdir_in("/run").unwrap();
    let line = format!(
        r#"up --data-dir {place:?}; before=$(find {place:?} -name 'libweir-*' -printf '%p %i\n')
        library=$(env -u WEIR_NO_PRELOAD "$WEIR" run --step s -- printenv LD_PRELOAD)
        now=$(stat -c '%n %i' "${{library##*:}}"); weir down --discard; grep -qxF "$now" <<<"$before""#,
        place = place.path()
    );
    bash(&sandbox(), &line).succeeds();
}

#[test]
fn a_discard_takes_only_weirs_own_from_the_overflow() {
    let line = r#"mkdir -m 1777 shared; mkdir -p archive/20270109; echo sky | tee archive/a archive/20270109/a >&2
        up --overflow shared; until [ -d shared/weir-* ]; do sleep 0.1; done; name=$(echo shared/*)
        weir down --discard >&2; other ln -s "$PWD/archive" $name
        up; until (weir status || true) | grep 'belongs to another user' >&2; do sleep 0.1; done
        weir down --discard >&2; rm $name; mv archive $name
        weir down --discard >&2; cd $name; find . -type f | sort"#;
    assert_eq!(with_other(&sandbox(), line).succeeds(), "./20270109/a\n./a\n");
}

#[test]
fn an_overflow_is_refused_where_any_user_could_swap_its_folder() {
    for path in ["shared", "shared/own"] {
        let said = bash(
            &sandbox(),
            &format!("mkdir -m 777 shared; mkdir shared/own; up --overflow {path}"),
        )
        .fails();
        assert!(said.contains("chmod +t"), "{said}");
    }
}

#[test]
fn an_overflow_opens_no_clusters_folder_and_lies_in_no_mount() {
    let sandbox = sandbox();
    assert_eq!(
        bash(&sandbox, "umask 002; up --overflow .weir/more; stat -c %a .weir").succeeds(),
        "700\n"
    );
    bash(&sandbox, "weir down; ln -s .weir/mnt way; up --overflow way/n1/more").fails();
    bash(&sandbox, "! grep way/ .weir/cluster.toml").succeeds();
}

#[test]
fn a_command_in_a_bind_mount_does_not_take_it_for_the_top() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "s", "mkdir raw cal; echo half | tee raw/a cal/a; false").fails();
    let line = "mkdir $SCRATCH/scan; unshare --mount sh -ec 'mount --bind raw $SCRATCH/scan; cd $SCRATCH/scan; $WEIR accept .'";
    cluster.shell(0, line).fails_with("a bind mount");
    assert_eq!(cluster.state(1, "cal/a").as_deref(), Some("failed"));
}

#[test]
fn logs_are_private_in_a_folder_that_is_not() {
    let line = "mkdir -p .weir/logs; up; for log in .weir/logs/*; do other test ! -r $log; echo $log; done";
    assert_says(&with_other(&sandbox(), line).succeeds(), &["n1.log"]);
}

#[test]
fn a_mount_whose_name_is_not_text_stops_no_command() {
    let line = r#"export -f weir up; unshare --mount bash -ec '
        umount --all --lazy --no-canonicalize --types "$(findmnt -no FSTYPE | grep ^fuse | paste -sd,),fuse" || true
        name=$(printf "caf\351"); mkdir "$name" "a b"; mount -t tmpfs other "$name"
        cd "a b"; up; weir down; up; weir down --discard; ! grep -a "a.040b" /proc/mounts'"#;
    bash(&sandbox(), line).succeeds();
}

#[test]
fn a_mount_that_is_detached_while_in_use_becomes_no_local_folder() {
    let cluster = Cluster::start(WEIR, "");
    let mut holder = cluster.shell(0, "echo >held; exec 3<held; echo holding; read -r");
    holder.wait_for_output("holding");
    cluster.shell(1, &format!("umount -l {}", cluster.mount(0).display())).succeeds();
    wait_until("the link that leads nowhere", || cluster.mount(0).is_symlink());
    std::fs::write(cluster.path(0, "result"), "lost").unwrap_err();
    cluster.wait_status("a node that is down", |status| !status.healthy);
}

/// Runs its arguments on a host that forbids new namespaces.
const CONFINE: &str = r#"
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **words) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_unshare, 1, 0),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW), BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM)};
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, steps});
    return execv(words[1], words + 1);
}"#;

/// Starts the first node again after each of `stops`, while a program tries to write below its mount.
fn restarts_without_namespaces(first: &str, stops: &str) {
    let sandbox = sandbox();
    std::fs::write(sandbox.root().join("confine.c"), CONFINE).unwrap();
    let line = format!(
        r#"cc -o confine confine.c; {first} "$WEIR" up --memory 64MiB --spill 100MB
        for stop in {stops}; do
            server=$(weir status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][0]["pid"])')
            kill -$stop $server; while grep -qs '^Threads:.\([2-9]\|1[0-9]\)\|^State:.[RSD]' /proc/$server/status; do sleep 0.05; done
            (until echo result >.weir/mnt/n1/$server; do :; done) >/dev/null 2>&1 &
            ./confine "$WEIR" up; wait $!
            weir run --node n2 --step s -- sh -c "grep -x result \$WEIR_MOUNT/$server"
        done"#
    );
    bash(&sandbox, &line).succeeds();
}

#[test]
fn without_namespaces_a_restarting_mount_is_never_a_bare_folder() {
    restarts_without_namespaces("./confine", "KILL TERM KILL TERM KILL TERM");
}

#[test]
fn root_covers_a_dead_mount_that_shares_its_parent() {
    restarts_without_namespaces("", "KILL KILL KILL KILL KILL KILL");
}

/// A cluster that was made with namespaces, or by an earlier release, has no parent for each mount.
#[test]
fn a_stopped_mount_that_shares_its_parent_is_never_a_bare_folder() {
    restarts_without_namespaces("", "TERM TERM TERM TERM");
}

/// Fails if it ever finds a local folder at its argument.
const STRAY: &str = r#"
import os, sys
local = os.stat(".").st_dev
while not os.path.exists("over"):
    try:
        if os.stat(sys.argv[1]).st_dev == local:
            sys.exit("it was a bare folder")
    except OSError:
        pass
"#;

/// Runs `first`, and then `line` while a program looks at `mount`.
fn is_never_bare(first: &str, mount: &str, line: &str) {
    let sandbox = sandbox();
    std::fs::write(sandbox.root().join("confine.c"), CONFINE).unwrap();
    std::fs::write(sandbox.root().join("stray.py"), STRAY).unwrap();
    let line = format!(
        r#"cc -o confine confine.c; weir() {{ ./confine "$WEIR" "$@"; }}; {first}
        trap 'touch over' EXIT; python3 stray.py {mount} &
        {line}; touch over; wait $!"#
    );
    bash(&sandbox, &line).succeeds();
}

#[test]
fn without_namespaces_a_stopping_mount_is_never_a_bare_folder() {
    is_never_bare("up", ".weir/mnt/n1", "weir down; up; weir down; up; weir down");
}

#[test]
fn a_mount_whose_neighbours_are_on_other_hosts_is_never_a_bare_folder() {
    let net = format!("127.{}.{}", fastrand::u8(1..), fastrand::u8(..));
    // A host's name makes it a cluster of several hosts.
    let reserved = weir_testkit::Reserved::unused();
    let unused = reserved.address.port();
    let first = format!(
        "$WEIR init --host {net}.1,{net}.2,localhost:{unused} --mount-dir $PWD/place --memory 64MiB; weir up --node n1"
    );
    // It ends with a stop, since a look at the mount waits for the other nodes.
    let restarts = r#"for next in up up up ""; do
        server=$(weir status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][0]["pid"])' || true)
        kill $server; while grep -qs '^Threads:.\([2-9]\|1[0-9]\)\|^State:.[RSD]' /proc/$server/status; do sleep 0.05; done
        test -z $next || weir up --node n1; done"#;
    is_never_bare(&first, "place/n1", restarts);
}

#[test]
fn a_given_mount_among_other_names_is_refused_for_one_that_is_never_a_bare_folder() {
    let net = format!("127.{}.{}", fastrand::u8(1..), fastrand::u8(..));
    let first = format!(
        r#"weir init --host {net}.1,{net}.2,{net}.3 --mount $PWD/place --memory 64MiB
        for start in "up --node n1" "node --name n1"; do
            if weir $start 2>said; then exit 1; fi
            grep -F "such as" said | grep -F place.mount/weir; test ! -e place
        done
        sed -i '/^mount = /s|place"|place.mount/weir"|' .weir/cluster.toml; weir up --node n1"#
    );
    let restart = "weir down || true; weir up --node n1; weir down || true";
    is_never_bare(&first, "place.mount/weir", restart);
}

#[test]
fn a_mount_in_a_folder_that_cannot_be_changed_is_refused() {
    let net = format!("127.{}.{}", fastrand::u8(1..), fastrand::u8(..));
    let line = format!(
        r#"mkdir -p provided/weir; weir init --host {net}.1,{net}.2,{net}.3 --mount $PWD/provided/weir --memory 64MiB
        unshare --mount sh -ec 'mount --bind -o ro provided provided; exec "$WEIR" node --name n1'"#
    );
    assert_says(&bash(&sandbox(), &line).fails(), &["such as /var/tmp/weir.mount/weir"]);
}

#[test]
fn weir_rm_in_a_container_removes_as_its_task() {
    let line = r#"echo 'directories = [{ path = "out/*.z", writer = "w", store = true, commit = "maker", save_to = "results" }]' > rules.toml; up --pipeline rules.toml
        task() { weir run --step w -- bash -ec "cd \$WEIR_MOUNT; $1" >&2; weir wait --saved; }
        task 'mkdir -p out/a.z; echo 1 | tee out/a.z/{a,b}'
        task "unshare --pid --fork $WEIR rm --cluster $PWD/.weir out/a.z/b; echo 2 > out/a.z/a"
        ls results/out/a.z"#;
    assert_eq!(bash(&sandbox(), line).succeeds(), "a\n");
}
