import java.io.*;
import java.nio.channels.*;
import java.nio.file.*;

/** Read WAY FILE [COPY]: copies FILE to standard output, or to COPY. */
public class Read {
  public static void main(String[] arguments) throws IOException {
    var path = Path.of(arguments[1]);
    var out = new FileOutputStream(FileDescriptor.out);
    switch (arguments[0]) {
      case "readAllBytes" -> out.write(Files.readAllBytes(path));
      case "copy" -> Files.copy(path, Path.of(arguments[2]));
      case "stream" -> new FileInputStream(arguments[1]).transferTo(out);
      case "stream-all" -> out.write(new FileInputStream(arguments[1]).readAllBytes());
      case "map" -> {
        var file = FileChannel.open(path);
        var bytes = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size());
        while (bytes.hasRemaining()) out.getChannel().write(bytes);
      }
      case "transferTo" -> {
        var file = FileChannel.open(path);
        for (long at = 0, size = file.size(); at < size; ) {
          at += file.transferTo(at, size - at, out.getChannel());
        }
      }
      default -> throw new IllegalArgumentException("no such way");
    }
  }
}
