// cfitsio WAY FILE: copies an image's pixels to standard output, or writes an image or a table.
#include <fitsio.h>
#include <stdio.h>
#include <string.h>

enum { WIDTH = 499, HEIGHT = 701, COUNT = WIDTH * HEIGHT };
static int pixels[COUNT];

int main(int count, char **arguments) {
  if (count != 3) return 2;
  const char *way = arguments[1], *path = arguments[2];
  fitsfile *file = NULL;
  int status = 0;
  for (int i = 0; i < COUNT; i++) pixels[i] = i * 7;
  if (strcmp(way, "read") == 0) {
    fits_open_image(&file, path, READONLY, &status);
    if (!status) fits_read_img(file, TINT, 1, COUNT, NULL, pixels, NULL, &status);
    fwrite(pixels, sizeof pixels, 1, stdout);
  } else if (fits_create_file(&file, path, &status)) {
  } else if (strcmp(way, "write-image") == 0) {
    fits_create_img(file, LONG_IMG, 2, (long[]){WIDTH, HEIGHT}, &status);
    fits_write_img(file, TINT, 1, COUNT, pixels, &status);
  } else {
    fits_create_tbl(file, BINARY_TBL, 0, 1, (char *[]){"N"}, (char *[]){"1J"}, NULL, "T", &status);
    for (int row = 0; row < COUNT; row += WIDTH) {
      fits_write_col(file, TINT, 1, row + 1, 1, WIDTH, pixels + row, &status);
    }
  }
  if (file) fits_close_file(file, &status);
  fits_report_error(stderr, status);
  return status != 0;
}
