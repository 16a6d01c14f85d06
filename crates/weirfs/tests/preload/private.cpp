// Beside an idle thread, writes a file and reads it back through one kind of stream. For each half of each,
// it prints whether any call went past the kernel. Between the halves it asks for the descriptor's number.
//   private c|c++ write|read PATH
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <string>
#include <thread>
#include <unistd.h>

#define MUST(x) do { if (!(x)) { perror(#x); _exit(1); } } while (0)
enum { CALL = 16384, CALLS = 600 };

struct Telling : std::filebuf {
    int number() { return _M_file.fd(); }
};

static long kernel_calls(bool writes) {
    std::ifstream counts("/proc/thread-self/io");
    std::string name;
    long count = 0;
    while (counts >> name >> count && name != (writes ? "syscw:" : "syscr:")) {}
    return count;
}

int main(int count, char **words) {
    MUST(count == 4);
    std::thread(pause).detach();
    bool is_c = !strcmp(words[1], "c"), writes = !strcmp(words[2], "write");
    static char record[CALL], seen[CALL], buffer[CALL / 4];
    FILE *stream = is_c ? fopen(words[3], writes ? "w" : "r") : nullptr;
    Telling file;
    // Either way, each record takes at least one call.
    MUST(is_c ? stream && !setvbuf(stream, buffer, _IOFBF, sizeof buffer) : !!file.open(words[3], writes ? std::ios::out : std::ios::in));
    for (int half = 0; half < 2; half++) {
        long before = kernel_calls(writes);
        for (int call = 0; call < CALLS; call++) {
            memset(record, half + 2 * call, CALL);
            if (writes) MUST((is_c ? fwrite(record, 1, CALL, stream) : file.sputn(record, CALL)) == CALL);
            else MUST((is_c ? fread(seen, 1, CALL, stream) : file.sgetn(seen, CALL)) == CALL && !memcmp(seen, record, CALL));
        }
        puts(kernel_calls(writes) - before < CALLS ? "past the kernel" : "by the kernel");
        MUST((is_c ? fileno(stream) : file.number()) > 2);
    }
    MUST(is_c ? !fclose(stream) : !!file.close());
}
