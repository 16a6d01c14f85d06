//! The mark of what was made from a short scan.

use crate::*;

fn is_marked(cluster: &Cluster, path: &str) -> bool {
    cluster.wait_state(0, path, "committed");
    cluster.attribute(0, path, "user.weir.incomplete").is_ok()
}

/// A cluster in which `cal/7` has fired short, and `image` has been made from it.
fn with_a_short_image() -> Cluster {
    let cluster = Cluster::start(WEIR, SHORT);
    cluster.task(0, "cal", "mkdir -p cal/7; echo short >cal/7/a.vis").succeeds();
    cluster.task(0, "image", "cat cal/7/* >image").succeeds();
    assert!(is_marked(&cluster, "image"));
    cluster
}

#[test]
fn an_inherited_file_passes_its_mark_on_after_it_is_replaced() {
    let cluster = with_a_short_image();
    script(
        &cluster,
        "cd $N1; exec 3<image; weir run --step redo -- sh -c 'echo whole >new; mv new image' 3<&-
        weir run --step preview -- sh -c 'cat <&3 >preview'; grep short preview",
    )
    .succeeds();
    let answers = Answers { right: true, wrong: false };
    known_bug("handed-descriptor-loses-its-mark", is_marked(&cluster, "preview"), answers);
}

#[test]
fn a_mark_follows_a_pipe_out_of_its_task() {
    let cluster = with_a_short_image();
    script(&cluster, "cd $N1; weir run --step image -- sh -c 'cat cal/7/*' | cat >piped")
        .succeeds();
    let answers = Answers { right: true, wrong: false };
    known_bug("pipe-drops-the-mark-of-a-short-scan", is_marked(&cluster, "piped"), answers);
}

#[test]
fn an_inherited_input_passes_its_mark_on_outside_a_task() {
    let cluster = with_a_short_image();
    cluster.shell(0, "dash -c 'tee copy <image; true'").succeeds();
    let answers = Answers { right: true, wrong: false };
    known_bug(
        "inherited-input-loses-its-mark-outside-a-task",
        is_marked(&cluster, "copy"),
        answers,
    );
}
