//! Programs that bring libraries of their own: profilers, sanitizers and older C libraries.

use std::fs;

use weir_testkit::Cluster;

use crate::cluster;

fn compile(cluster: &Cluster, name: &str, options: &str, source: &str) {
    fs::write(cluster.scratch().join("source.c"), source).unwrap();
    cluster.shell(0, &format!("cd $SCRATCH; cc source.c {options} -o {name}")).succeeds();
}

#[test]
fn a_profiler_sees_every_write_wherever_it_stands() {
    let cluster = cluster();
    let profiler = r#"
        #include <dlfcn.h>
        #include <stdio.h>
        static long seen;
        long write(int fd, const void *bytes, size_t len) {
            long (*next)(int, const void *, size_t) = dlsym(RTLD_NEXT, "write");
            return seen += len, next(fd, bytes, len);
        }
        __attribute__((destructor)) static void tell(void) { dprintf(3, "%ld\n", seen); }"#;
    compile(&cluster, "profiler.so", "-D_GNU_SOURCE -shared -fPIC -ldl", profiler);
    for order in ["$SCRATCH/profiler.so:$LD_PRELOAD", "$LD_PRELOAD:$SCRATCH/profiler.so"] {
        let line = format!("LD_PRELOAD={order} dd if=/dev/zero of=f bs=4000 count=2000 3>&1");
        assert_eq!(cluster.task(0, "w", &line).succeeds(), "8000000\n", "{order}");
    }
}

#[test]
fn a_program_with_address_sanitizer_starts_however_it_sets_its_options() {
    let cluster = cluster();
    let main = "int main(void) { return 0; }";
    let options = r#"const char *__asan_default_options(void) { return "detect_leaks=0"; }"#;
    compile(&cluster, "plain", "-fsanitize=address", main);
    compile(&cluster, "own", "-fsanitize=address", &format!("{options} {main}"));
    cluster.task(0, "w", "$SCRATCH/own; ASAN_OPTIONS=detect_leaks=0 $SCRATCH/plain").succeeds();
}

/// The dynamic linker refuses to start a program if a library names a release that it lacks.
#[test]
fn the_library_names_no_release_of_glibc() {
    assert!(!weir_preload::LIBRARY.windows(6).any(|bytes| bytes == b"GLIBC_"));
}
