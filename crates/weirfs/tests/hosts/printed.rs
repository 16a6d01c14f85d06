//! What a task prints, and Slurm carries into the mount for it.

use weir_testkit::{Answers, known_bug, wait_until};

use crate::site::{LOGIN, Site};

const RULES: &str = "files = [
    { path = 'raw*', readers = ['sum'], keep = 'until-read' },
    { path = 'sum*', writer = 'sum' },
]";

/// Runs `script` in the mount of a job that goes on afterwards, so that its cluster can be asked.
fn after_job(script: &str) -> Site {
    let site = Site::new(1).with_slurm();
    site.write("night.toml", RULES);
    let job = format!(
        r#"#!/bin/bash
        set -e
        weir up --pipeline night.toml --memory 64MiB
        mount=$(weir run --step ingest -- sh -c 'cd $WEIR_MOUNT; seq 3 | tee raw1 > raw2; pwd')
        {script}
        echo ready; sleep infinity"#
    );
    site.write("job.sh", &job);
    site.on(LOGIN, "sbatch --output job.out job.sh").succeeds();
    wait_until("the job's script", || site.read("job.out").contains("ready"));
    site
}

fn is_in_state(site: &Site, path: &str, state: &str) -> bool {
    site.on(LOGIN, &format!("weir ls {path}")).succeeds().contains(state)
}

#[test]
fn an_input_stays_if_the_file_fails_into_which_srun_has_printed_its_row() {
    let site = after_job(
        "(srun weir run --step sum -- cat $mount/raw1; kill -9 $BASHPID) > $mount/sum || true
        weir run --step sum -- cp $mount/raw2 $mount/sum2",
    );
    wait_until("the file's failure", || is_in_state(&site, "sum", "failed"));
    wait_until("the later freeing", || is_in_state(&site, "raw2", "freed"));
    assert!(!is_in_state(&site, "raw1", "freed"));
}

#[test]
fn a_file_that_srun_labels_fails_with_its_task() {
    let site = after_job(
        "srun --label -o $mount/sum%t weir run --step sum -- sh -c 'echo half; exit 1' || true",
    );
    wait_until("the file's end", || !is_in_state(&site, "sum0", "growing"));
    let (has_committed, answers) =
        (is_in_state(&site, "sum0", "committed"), Answers { right: false, wrong: true });
    known_bug("srun-label-commits-a-failed-tasks-output", has_committed, answers);
}
