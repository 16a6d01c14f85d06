//! Programs with very many threads.

use super::*;

/// Refuses threads as `ulimit -u` does, which does not bind root, while the file `$FULL` is there.
const NO_THREADS: &str = r#"
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <errno.h>
    #include <unistd.h>
    char *getenv(const char *);
    int pthread_create(void *thread, void *attributes, void *start, void *argument) {
        int (*next)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
        return access(getenv("FULL"), F_OK) ? next(thread, attributes, start, argument) : EAGAIN;
    }
"#;

#[test]
fn a_server_that_is_refused_threads_goes_on_and_saves_its_files() {
    let cluster = small("", "200MiB").start();
    let path = |name| cluster.scratch().join(name).to_str().unwrap().to_owned();
    std::fs::write(path("full.c"), NO_THREADS).unwrap();
    let prepare = "cd $SCRATCH; cc -shared -fPIC -o full.so full.c; head -c 50M /dev/urandom > sky";
    cluster.shell(0, prepare).succeeds();
    cluster.stop(0);
    cluster.spawn_node(0, &[("LD_PRELOAD", &path("full.so")), ("FULL", &path("full"))]);
    cluster.wait_up(0);
    cluster.wait_healthy();
    std::fs::write(path("full"), "").unwrap();
    // Tokio ends a thread that has been idle for ten seconds.
    std::thread::sleep(std::time::Duration::from_secs(11));
    cluster.task(0, "w", "cp $SCRATCH/sky a").succeeds();
    cluster.weir(&["down"]).succeeds();
    cluster.restart();
    cluster.task(0, "r", "cmp $SCRATCH/sky a").succeeds();
}
